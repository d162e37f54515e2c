# The background check read the page cache

Status: fixed.

**Found by** a model, reading the code.

**How it showed.** It was reasoned, not seen. A file that the kernel had cached passed every check while the disk beneath it rotted, so the node counted as a
sound copy until its machine restarted.

**Cause.** The checks of block files and of RocksDB's tables used ordinary reads.

**Fix.** Each check first drops its file from the page cache, with `posix_fadvise`, which works on file systems that lack direct I/O too. A boot's check does
the same.

**Cost.** Each pass reads the whole store from the disk, and a restart reads up to 256 MiB that used to come from memory. Rot is still found only when its
file's turn comes: a disk gives no sign of it before it is read.

**Test.** `BlockStoreTest.theBackgroundCheckFindsRotThatThePageCacheHides`.
