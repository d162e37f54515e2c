# A node on a full disk halted over a file that nothing reads

Status: fixed.

**Found by** a model, while trying a fix for [a disk that is really full](full-disk-needs-an-operator.md).

**How it showed.** Another program filled a real node's disk. The node halted within a second, three times in three, with "Unable to persist options".

**Cause.** The node stops compactions when room is short. RocksDB applies that option and then writes all its options to a new file, and that write failed.

**Fix.** That one failure is logged and ignored. The option holds all the same.

**Cost.** The check goes by RocksDB's message, which the test covers. Any later write of the log or the store that finds no room still halts the node.

**Test.** `RocksOrderedStoreTest.aCompactionWaitsForRoomAndThenFreesOldVersions`, in the case that cannot record its options.
