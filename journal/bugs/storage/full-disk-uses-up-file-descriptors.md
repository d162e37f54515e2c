# A nearly full disk used up the file descriptors

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** An idle node had 50 MB of its disk free. It gained one open file every 5 s, and halted when it reached its limit.

**Cause.** Every checkpoint adds a table to RocksDB's level 0, since even idle groups log their clocks, and every table stays open. While a compaction
lacked its room, all compactions were stopped, so nothing merged those tables.

**Fix.** Only automatic compactions are stopped. Meanwhile `CompactionGuard` merges the newest tables within level 0, a dozen or more at a time, as far
as they come to 16 MiB and to a quarter of the free space.

**Cost.** Up to 16 MiB is written again about once a minute while compactions wait. A store that an earlier release left with more tables than the limit
on open files needs a higher limit for one start.

**Tried and failed.** Keeping fewer tables open was rejected: each read would still search all of them, and the compaction that follows opens them all.

**Test.** `RocksOrderedStoreTest.filesDoNotPileUpWhileCompactionsWaitForRoom`.
