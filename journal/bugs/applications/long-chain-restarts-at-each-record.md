# A handler that read a long chain of records from disk started again at each

Status: fixed.

**Found by** a model, reading the code.

**How it showed.** A query that followed 3,000 records on disk took 12 s of processor time in a test, and the time grew with the square of the length.

**Cause.** A run is abandoned at the first record that is not in memory, and starts afresh once that is fetched.

**Fix.** After sixteen such fetches, a run reads up to 256 rows from the disk as its handler asks for them. A primary waits so for 20 ms between two
ticks, and for one read more. The same test now takes under fifty runs. Stopping a handler interrupts its thread, so a read that fails for that
reason only abandons the run.

**Cost.** Such a handler holds its loop while it waits. That wait [is not charged to it](hung-disk-bars-a-sound-handler.md). The time still grows
with the square, divided by the rows that one run can read.

**Tried and failed.** Telling the handler that the rows are absent, to learn its next names, was ruled out without being built: in a linked list each
name is in the record before it.

**Test.** `RestartedRunsTest.aLongChainOfRecordsDoesNotCostARunEach`, and the two tests after it.
