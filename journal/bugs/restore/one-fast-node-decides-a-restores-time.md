# One node with a fast clock decided a restore's time, and later emptied the cluster

Status: obsolete since [Deleting `semel recover`, and copies that never go on by themselves](../../decisions/restore/deleting-recover.md).

**Found by** a model, testing from outside.

**How it showed.** Node 2 was five minutes fast. One restore left node 3 out, and a second within those minutes left node 2 out. When it returned, the others set their disks aside.

**Cause.** The median of the clocks depends on which nodes answer, so the second restore got the earlier time.

**Fix and cost.** As for [a clock that is a day fast](wrong-clock-spoils-later-restores.md). Any two majorities share a node, so unless a clock is set back, two restores' times can be out of order
only if they are less than 6 s apart. The nodes must be stopped, put back and started between them.

**Tried and failed.** On paper, the lower median: one slow node then does the same in the second restore.

**Test.** `RestoreClockTest.clocksThatDisagreeAreRefusedHoweverManyNodesAnswer`.
