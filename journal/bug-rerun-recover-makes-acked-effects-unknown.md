# A repeated `recover copies` made a confirmed order's charge unknown

Open.

**Found by** a model, testing from outside, and by seed 9100244 at 6866657c.

**How it showed.** Four copies of five held a confirmed order as their last entry. The command was interrupted after it had told two nodes, and was run again. The
order's fenced charge became unknown. Nothing was lost or repeated.

**Cause.** [A replica that is being restored](bug-restored-tail-charges-twice.md) does not count among the copies that hold an entry, since the restore may have given it that. The
second run thus finds an earlier common entry than the first.

**Tried and failed.** No fix has been tried yet. The second run could take the common entry from the replicas that the first has told.

**Test.** `RestoreTest.itIsStillCommonWhenAnInterruptedRunIsRepeated` in `vsr`, which is expected to fail.
