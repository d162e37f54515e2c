# Admitting a decision by its source and net change

Status: in force.

**Problem.** Commands, timers and messages each had rules of their own, and twice the only work that could lower a limit was refused by it: [a full table of messages](../../bugs/applications/full-message-table-never-drains.md), and [a full disk](../../bugs/storage/messages-do-not-drain-on-a-full-disk.md). `DecisionAdmission` now judges all three.

## A disk that is short

| Source | Is taken if |
|---|---|
| Any | It emits nothing, and purges, or deletes more than it writes |
| A timer, or a message of the same group | All that it writes and emits is less than its own row. For a message, equal will do, since hops end. |
| A message of another group | It adds nothing. Its row may lie on other disks, so that earns no credit. |
| A timer or any message | Its records and timers are less than its own row, and outcomes still have 256 MiB. Its calls and messages go by themselves. |

Giving all timers the outcomes' room was rejected, since one that repeats itself would use it up. Without the last row, a backlog of messages that each make a call would never drain. Bytes are counted only while room is short.

## A full table of messages

| Option | Result |
|---|---|
| Let a run send one message for the one that it closes | A tree still deadlocks. Not built. |
| Raise the ceiling by 64 for each hop | Outcome handlers obey no quota, and can take the table past every ceiling. Not built. |
| Count each hop, and give it 4,096 places whatever the total | The deepest message always runs, and a tree that never ends stays bounded. Chosen. |

That alone was too slow. With a table of 256 and one place a hop, 72 of a tree's 1,024 leaves had run after 60 s, because a deep message that had failed once kept its hop's place until the sweep had passed all the others. So each hop got a sweep of its own, which starts at its first stuck message. While some retries succeed, those that meet a full table cost no rest. Otherwise the usual 50 failures a second hold, so a table that is full because a group is down costs little.

On real nodes a million stuck messages then drained at only 1,700 a second, since all sweeps shared 256 rows a tick. That number now grows with the retries that succeed, and the same tree ends within about two minutes on four cores.
