# An unreadable small file stopped the node

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** With the disk answering EIO for `cluster-map` or `current/log/stamp`, the node exited at every start, and its
message named no file. The same files with wrong bytes were mended by the node itself.

**Cause.** Both were read with a bare `Files.readAllBytes`, and not through `SyncedReads`, which turns a lasting read error into damage.
So were `barred-handlers`, `current/cluster`, and the flush record that `semel inspect` reads.

**Fix.** `SyncedReads.readAll` reads every small file of a data folder. An unreadable file now has the same cure as a corrupt one:
the map and the bars are fetched again, and a folder with no readable stamp counts as a copy.
The log's second read of its own end is left as it is. Recovery has just read those bytes, and reads them again at the next start.

**Cost.** None.

**Test.** `ChecksummedFileTest`, and `FolderFingerprintTest.aStampThatCannotBeReadCountsAsACopy`.
