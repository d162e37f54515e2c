# Permanent records that compress well overran the disk

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** Outcome handlers wrote 200 KB records of spaces on disks of 600 MB. All nodes halted for want of space, and again at each start.

**Cause.** Room was priced in the compressed bytes of the log, and RocksDB stored the rows plain. So the committed log held more than the disk could take.

**Fix.** Each node adds what an entry's permanent rows unpack to, which its header gives, to the log's *plain position*. The room, the backlog and the log's
limit are all measured in that, on primaries and backups, and for what a boot replays. RocksDB now compresses with zstd too, so that a log which is already
committed fits. Compression alone is not enough: twenty copies of one noisy record shrink in an entry and not in the store.

Commands are now paced by the room between two measurements, as outcomes were.

**Cost.** Flushes, compactions and cold reads of permanent rows spend time on zstd. Checkpoints come sooner under compressible writes.

A cluster that the last release left in this crash loop starts, keeps its data and answers queries. Its disks still hold the plain files, with under 20 MB free,
so it refuses commands and one member lags until they are enlarged.

**Test.** `FullDiskScriptsTest.recordsThatTakeNoRoomInTheLogCannotFillTheDisks` and `RocksOrderedStoreTest.rowsThatShrinkInTheLogShrinkHereToo` show the fix.
