# A group that always had a call in flight stopped erasing

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** With 20 calls a second on other keys, a purged record was still in a block file after 331 s, once the group had over 4,096 purges. With one purge and over 1 GiB of permanent records, it stayed in a table of RocksDB.

**Cause.** The eraser empties the hot files by a write that allows no row log. The row of recent effects got a file if it was longer than a 512th of that log, and so always did. The eraser then neither compacted nor ended its erasures. Small stores hid it, because RocksDB rewrites them whole anyway.

**Fix.** With no row log, that row goes to the ordered store too.

**Test.** `StoreErasureTest.anErasureEndsThoughTheGroupHasCallsInFlight`.
