# A repeated `recover copies` made a confirmed order's charge unknown

Status: obsolete since [Deleting `semel recover`, and copies that never go on by themselves](../../decisions/restore/deleting-recover.md).

**Found by** a model, testing from outside, and by seed 9100244 at 6866657c.

**How it showed.** Four copies of five held a confirmed order as their last entry. The command was interrupted after it had told two nodes, and was run again. The
order's fenced charge became unknown. Nothing was lost or repeated.

**Cause.** [A replica that is being restored](restored-tail-charges-twice.md) does not count among the copies that hold an entry, since the restore may have given it that. The
second run thus found an earlier common entry than the first. So could a later round of one run.

**Fix.** Such a replica's status names the common entry that it was told, and a later round takes the latest of those and its own.

**Cost.** One field in a node's status. A node of an earlier build lacks it, and counts as before.

**Test.** `CommonEntryTest.itIsStillCommonWhenAnInterruptedRunIsRepeated` in `vsr`. The simulator's `RestoredCluster` used to excuse any recent effect that a view change followed,
and any that committed after the backup began. It now goes by what the copies show, and also fails if an operator has to repeat an effect.
