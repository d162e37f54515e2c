# A killed node's unfinished upload stayed in a folder archive

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** A node was killed during a write. Its temporary file still held a purged value after the segments of that time had expired.

**Cause.** Listings hide temporary files, so nothing deleted them.

**Fix.** Deleting objects also deletes the temporary files beside them that are over 20 s old, by the file server's clock. If one belongs to a stalled write after all, that write fails and is repeated.

**Test.** `StoresTest.pruningAFolderDeletesADeadWritersFileAndNoLiveOnes`.
