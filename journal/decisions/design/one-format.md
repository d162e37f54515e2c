# One format for many features

Status: in force.

## The problem

Levels 3 and 4 each changed the layout of a destination's record, and each needed code to run beside the level before. That came to 15 branches on the level in the
outbox, expiry and the host, and two forms of the handshake, the heartbeat, the snapshot chunk and the log's index. Several bugs lived only in those branches.
An archive, restores, action keys, bars and deployments all needed new stored data at once, and timers, messages and deadlines are to follow.

## Options

| Option | Cost |
|---|---|
| A level for each feature, and upgrades that roll | A gate in every feature, each with a state in which it must refuse, and the old branches stay |
| Protocol Buffers for rows | Tags on the fields that every effect has, and a parse of what a replica now passes over. Not measured. |
| **One level with room to grow, and one stop of all nodes** | Users lose a rolling upgrade once |

## What level 5 has

**Tagged fields.** An effect, a destination and a group each carry a run of (tag, bytes). It stays encoded, so a checkpoint copies it without knowing a tag, and an effect
with none costs no byte. A feature adds one constant to an enum. Record components would have meant a change to every constructor and codec for each field.
An unknown tag is not refused: the level in the entry's first byte already keeps out a release that would misread it, and a retired tag can then be ignored.

**System tables.** A key that starts with `03` and a table's byte goes through the same steps, blocks, overlay and snapshots as a record. A small table is loaded whole
when a primary starts, in the background.

**Time.** Each entry of decisions has its wall time and a hybrid logical clock, before anything that is compressed. The hybrid clock is stored as its distance above the wall time,
so both take 7 bytes as a rule, or 2 an order at the peak's 3.75 orders an entry. The group clock could not serve, since it stands still without a majority. A primary whose clock is far ahead
carries the hybrid clock with it until true time catches up, which is why the wall time is kept beside it.

**The first byte** of an entry is the highest level that its writer may have used, and no longer the group's level. So the simulator can roll nodes to a level 6 that brings nothing,
and planted mistakes 27a and 27b still test the mechanism that the next upgrade will need. Seeds 37 and 807 catch them.

## The later rows, on paper

[Messages](../applications/messages.md) were built otherwise in part. Each needs a tag or a table's byte and a level to gate it, and no new layout.

| Feature | Where | Contents |
|---|---|---|
| Name, deadline, method, headers | A field of the effect each | Text; wall milliseconds; text; a list of pairs |
| Trace context | A field of the effect | 25 bytes, only if sampled. A command's effects repeat it, which compression removes. |
| Records that a chain has touched | A field of the effect, the timer and the message | A list of names. A follow-on gets its parent's and its own run's. |
| Cancelling | A table by (app key, name), and a field of the effect | (destination, sequence); a flag, set by the step that amends |
| Index by due time | A permanent table | The key is a kind byte, the due time in 8 bytes, and the thing's ID. The kind comes first, since retries go by the group clock and timers by the wall clock. |
| Timers | A permanent table by (app key, name) | Due time, command, input, and tagged fields with the root of its action keys. Replacing one finds its old index row there. |
| Messages out | A permanent table by (target group, sequence) | App keys, command, input, handler, hops, the sender's hybrid clock |
| Messages in | A permanent table by (source history, group, sequence) | The answer, until the sender reports it closed; and one row of closed ranges for each stream |
| A message's clock | No field | The receiver raises its hybrid clock above the message's before it seals, so a cut never holds a receipt without its sending |

Two things are missing outside the format. `Rows.scan` sees only the store, so the index needs a cursor that merges pending writes. And a step has four bits of kind, of which
only 15 is free: it must become an escape, whose number is the real kind.

## The engine's seams

A run returns a `Decision` of bytes, which `DecisionWriter` or the test kit applies, so timers and messages will be two more lists in it. It reuses the run's own lists.
With the plain jar, four builds in turn took 71.7 and 70.0 µs an order before that change, and 70.3 and 71.9 after it. A turn polls a list of `WorkSource`s, which was not measured by itself.

## What went wrong

- The translator of release 1.0.0's entries makes them again with today's writer. Had a first byte of 5 raised the group's level, the level 2 entries after them would have been read in the wrong layout.
  So only the step raises the level, and the first byte picks the layout.
- The tests of old levels ran today's code at those levels, and went with the branches. `FrozenGroupsTest` has 80 groups that build 2521bc68 wrote at levels 2 to 4 instead.
- `under_load.py` at first upgraded the application with the nodes. From 1.0.0 and 8faf95b the audit then failed on one or two reads in each of three runs. The one answer that was printed had the status `unknown`,
  which the new Larkfield gives an old order until its first outcome. The script now keeps the old jar, as a user would, and the audit is unchanged.
- The frozen folders held 48 MB of ballast, which is random bytes.
