# A snapshot left no room to compact

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** A node with 400 MB of permanent records and 1,100 MB free caught up by snapshot. Its store doubled for good, and
the cluster refused commands once another node stopped.

**Cause.** A snapshot writes a group's permanent rows again, and only a compaction freed the first copy. That compaction was held
back until the disk had room for all its input, dead half included, which only the compaction itself could have made.

**Fix.** Three parts, since the old copy may lie at any level.
- Compactions give each group files of its own. Once a copy's deletion is flushed, its files are dropped, which takes no room.
- RocksDB cannot drop files of level 0. So on a tight disk it is merged early, at half the space that a compaction would leave to spare.
- A compaction is abandoned when the free space really falls to 256 MiB, not when its input says that it might. It is tried again after 10 s, and then ever more rarely. That also frees deleted records.

**Cost.** A store has at least one file for each group, [if it has the descriptors](../effects/many-groups-use-up-descriptors.md). A tight disk compacts more often. A compaction that cannot fit is found out by trying it.

**Test.** `RocksOrderedStoreTest`: `rowsThatASnapshotReplacesGiveTheirSpaceBackOnATightDisk` and `filesOfDeletedRowsAreDropped...`.
