# One command that deleted many large records halted each primary

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** A `transact` of 20 KB deleted 2,400 records of 200 KB, with heaps of 512 MB. Each primary in turn ran out of heap.

**Cause.** A run loads every record that it uses, also those that it only replaces or deletes, and kept them all, outside any limit.

**Fix.** The records of one run may come to half of the memory budget, which is 512 MiB with the default heap. Beyond that the run fails with 413 and names the
limit. Below it, loads wait for room as [all reads do](reading-large-records-halts-nodes.md).

**Cost.** A handler that used more than that, and happened to fit in the heap, now fails.

**Test.** `LargeRowsTest.aCommandThatDeletesMoreThanFitsIsRefusedWithTheReason`.
