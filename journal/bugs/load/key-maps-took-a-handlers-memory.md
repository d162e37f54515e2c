# Key maps took a handler's memory

Status: fixed.

**Found by.** A model that did not write the code, which compared the limits with the manual of `b3d71c79`. No release had it.

**How it showed.** With a heap of 8 GB, one run of a handler could use 694 MiB of records, where the manual promised 1,058. After an upgrade, a larger run would have got 413 for good. The memory for requests, and the log that the feed reads, also fell by a third.

**Cause.** Key maps got two thirds of any heap beyond 4 GB, and all other parts shared the rest. The test that would have shown it was loosened with the rule.

**Fix.** The other parts grow with the whole heap again. Key maps get the third that those leave, which is twice their released share. The default heap still holds a week of orders with two nodes down, at 85% of the room where it was 70%.

**Test.** `BudgetTest.keyMapsTakeNothingFromWhatAProgramMayUse`, and `aLargerHeapMakesCachesLargerAndQueuesNoLonger` with its earlier bound.
