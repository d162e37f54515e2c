# Upgrades that roll

Status: partly replaced by [One format for many features](one-format.md).

## The problem

The upgrade from release 1.0.0 needs every node stopped, because a primary writes entries that an older backup cannot read,
and a backup that cannot read a committed entry halts. Later releases need a way to know when a new format is safe.

## Options

| Option | Trouble |
|---|---|
| An operator raises a number in the cluster map | A step to forget. The map also reaches nodes late, and says nothing of what they run. |
| A primary uses whatever its members' heartbeats allow, and logs nothing | The next primary would not know what the log already holds, and could take on a learner that cannot read it. |
| The primary logs a level once all members and the learner offer it | Chosen. The level is in the log before anything that needs it, and in every snapshot. |

A member that is down counts as offering nothing, so a group with a dead member keeps its level until that member is back or replaced.
The price of raising it unasked is that going back is possible only until a group's last member has been upgraded.

## What was checked

No format needs a level above the first yet, so the simulator's later release differs only in the level that it offers. One of its faults
restarts each node with that release, at a time of its own. A checker fails if a node learns or stores an op of a level above its own.
Seeds 400,000 to 403,999 were clean.

| | Mistake | First failing seed |
|---|---|---:|
| 27a | The level rises while a member lacks it | 44 |
| 27b | A learner is taken on that lacks the level | 2,135 |

The second was missed in 2,500 seeds at first, since a group was seldom upgraded before the node that it then moved to. Nodes that hold no group now go last.

Level 3 is the first real one. Seeds with that fault now start at level 2, and the two mistakes are caught by seeds 24 and 2,578.
Entries and the metadata row start with the level, because the earlier release does not check a level that it reads, but does refuse a later format.
