# A look-up could take an error for an absent row

Status: fixed.

**Found by** a model, reading the code.

**How it showed.** It was reasoned, not seen, and could not be provoked: the look-up reads only RocksDB's caches, so a damaged file does not reach it.

**Cause.** `keyMayExist` returns false for every status but OK and Incomplete. A handler would then have decided on a missing record.

**Fix.** A peek is an ordinary `get` that is held to the block cache. Incomplete means that the row is not in memory, and any other error fails the node, as it
does for every other read.

**Cost.** An exception for each peek that misses the cache.

**Test.** `RocksOrderedStoreTest.aPeekThatFailsIsNotTakenForAnAbsentRow` forces an error by a read option that RocksDB refuses.
