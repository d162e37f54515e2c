# A replica that had moved away left its rows in shared files

Status: fixed.

**Found by** a model, reading the code.

**How it showed.** In a test, a dropped group's value was still in a table of RocksDB that it shared with other groups. No purge could reach it there.

**Cause.** A replica that leaves or is replaced by a snapshot is deleted as a range, and only files that lie wholly inside it were dropped. An erasure compacts only a group's present rows.

**Fix.** Every two minutes the eraser compacts the ranges that were deleted. After a start it also compacts every gap between the live ranges, which needs no new format and covers what earlier releases left. A range that no file overlaps costs nothing. No such compaction starts while ordinary ones wait for room.

**Test.** `StoreErasureTest.aReplicaThatHasLeftLeavesNothingInFilesThatItShared`.
