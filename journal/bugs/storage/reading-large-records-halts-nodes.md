# Plain queries of large records halted primaries

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** Four clients read different records of 900 KB while a fifth wrote a few bytes. The primaries ran out of heap in turn.

**Cause.** Rows that were read shared a queue with rows that were written, and eviction stopped at the first page that awaited a checkpoint. A waiting handler
also pinned every later page. Nothing delayed a load.

**Fix.** Rows that were only read have a queue of their own, and a pin keeps only its own pages. The index reports each page to the budget as it is made. With
the memory spent, a primary loads only within its own part. If waiting runs hold all of that, those that have come least far let go: clients get 429, and
outcomes start afresh. A batch of reads ends at 256 KiB, and the loop itself loads 2 MiB a tick.

**Cost.** Large cold rows take more trips to a reader thread, and reads may get 429 while memory is spent.

**Test.** `LargeRowsTest`: `readsBesideAWriter...`, `runsThatFitOnlyOneAtATime...` and `outcomesThatFitOnlyOneAtATimeAllRun`; and `RowIndexTest`.
