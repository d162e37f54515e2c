# The simulated users' reads shut out their own retries

Status: fixed.

**Found by** seeds 363703610273, 363703612345, 363703613241 and 363703615545, which broke "a restored cluster settles".

**Cause.** After a restore from an incomplete archive, the simulated operator releases the destinations once every retry has been answered. The simulated users sent all their requests at one instant, always in the same order. These seeds let 16 to 19 requests wait in a group. Reads of held orders took every place at every poll, so the retries behind them were refused as overload, and the operator never asked for a release. A full `RequestQueue` always refused the newest request. A first guess, that the held backlog had reached its quota, was wrong.

**What failed.** The first fix let the workload send its retries first, which only hid the product's unfairness. It is undone.

**Fix.** Commands and queries each have a right to half of a full queue. A request of the kind with fewer places displaces the first one of the other kind, which has not run and gets 429. Within one kind, the first to come still gets the place.

**Test.** `RequestQueueTest.queriesAndCommandsEachGetHalfOfAFullQueueWhicheverComeFirst`. `FullQueueTest` fills a primary's queue, and sees a refusal, before it sends the other kind. `RetriesTest` runs the four seeds, which now pass with the old queue too.
