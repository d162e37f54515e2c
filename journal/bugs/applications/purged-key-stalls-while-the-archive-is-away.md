# A purged key stalls early in an outage of the archive

Status: open.

**Found by.** A model that tested from outside.

**How it showed.** The key's next command waited 17 to 19 s, against the usual 4 s. Nothing was lost.

**Cause.** The sweep lists the key's rows from the store, so it waits for a checkpoint at the purge. Checkpoints wait up to 15 s for the archive, so that a short outage leaves no gap in it.

**Options, none built.** Ending that wait for a purge would trade a stall of one key for a gap in the backup. A sweep that also lists the rows in memory needs an index of them by key.

**Test.** `PurgeTest.aPurgedKeysNextCommandRunsThoughCheckpointsWait`, which is expected to fail.
