# A killed node's unfinished upload stayed in a folder archive

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** A node was killed during a write. Its temporary file still held a purged value after the segments of that time had expired.

**Cause.** Listings hide temporary files, so nothing deleted them.

**Fix.** Deleting objects also deletes the temporary files beside them that are over 20 s old, by the file server's clock. If one belongs to a stalled write after all, that write fails and is repeated.

**Test.** `StoresTest.pruningAFolderDeletesADeadWritersFileAndNoLiveOnes`.

## It could outlast its history

`ErasureTest.aPurgeReachesAStandbyAndTheHistoryThatItHasReplaced` failed once on a crowded machine. It kills a node, and a temporary file of that node's stream was still there two minutes later.

Only a folder that had just lost an object was swept. So a file stayed for good if it was under 20 s old when its history expired, as with that test's retention of 8 s. With any retention, it also stayed if it was the first write into its folder, such as a checkpoint's first part.

Each pruning now sweeps every folder that it visits, and it visits expired histories too. A folder that has lost no object does not show the file server's time, so a file is made and deleted there first.
Deleting young files once a folder is empty would not do, since a stream keeps its seal.

`StoresTest.anExpiredHistoryKeepsNoUnfinishedWrite` failed before. `ErasureTest` is unchanged.
