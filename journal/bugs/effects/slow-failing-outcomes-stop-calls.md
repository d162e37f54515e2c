# An outcome handler that failed slowly stopped its destination's calls

Status: fixed.

**Found by** a model, reading the code.

**How it showed.** A handler threw after 10 ms. Of 7,680 effects, 2,157 were sent at first, and only 450 more in the next 80 s. With more pending outcomes than fit in memory, a test saw no call at all.

**Cause.** No call starts while 2,048 answers wait for their handlers. The retries of pending outcomes counted among those, and came due faster than the handler could fail them.
They also took an at-most-once destination's concurrency, and went before the outcomes that a take-over had found.

**Fix.** Retries wait in a queue of their own and count towards no limit on calls. They run when nothing else waits, and at least after every 64 new answers of their destination.
The memory budget bounds that queue, as it did before.

**Cost.** On a loop that is full, pending outcomes are retried more slowly.

**Not built.** Reading pending outcomes from disk only while there is room would leave them there for as long as those in memory keep the queue full.

**Test.** `ManyStuckTest.pendingOutcomesThatFailSlowlyHoldUpNoCall`.
