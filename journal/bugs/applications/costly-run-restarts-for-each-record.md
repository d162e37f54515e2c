# A query of many large records started afresh for every few

Status: fixed.

**Found by** a model, in what was left of [narrow reads](../values/narrow-reads-fill-the-heap.md).

**How it showed.** A query read 70 records of 0.85 MB with a heap of 1 GB. It ran 25 to 31 times in 6 s and was seldom answered, and another key waited 4 to 6 s. Build e92b62ad ran it one to three times.

**Cause.** Since [large reads stalled a primary](../storage/large-reads-stall-the-primary.md), the loop loads 2 MiB a tick, and later reads in place for 20 ms a tick. Both limits took a restart to be
cheap. Each run gained about three records, and first bound all the earlier ones again.

**Fix.** A repeated run that has worked for 5 ms reads in place, for as long as it has worked and up to 250 ms. The query runs once or twice, and the other key waits 1.3 s on busy cores.

**Cost.** Such a run holds its loop up to 250 ms longer. Up to that much of the store's computing is not charged to the handler.
This query takes most of its second on busy cores, so it may still get 500 there.

**Test.** `RestartedRunsTest.aHandlerThatWorksLongOnEachRecordIsNotRestartedForEach` and `suchARunWaitsForASlowDiskNoLongerThanItHasWorked`; and `RunTimerTest`.
