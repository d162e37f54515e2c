# A purged key stalled early in an outage of the archive

Status: fixed.

**Found by.** A model that tested from outside.

**How it showed.** The key's next command waited 17 to 19 s, against the usual 4 s. Nothing was lost.

**Cause.** The sweep listed the key's rows from the store, so it waited for a checkpoint at the purge. Checkpoints wait up to 15 s for the archive, so that a short outage leaves no gap in it.

**Fix.** If a handler waits and no checkpoint has come within 5 s, the sweep first finds the key's rows in memory and in the inherited log, as a list of names does. The same run now waits 5.1 s. That search reads all of the group's unstored rows, so one runs at a time and it is not the usual way.

**Not built.** Ending the checkpoints' wait for a purge would trade a stall of one key for a gap in the backup. That holds even if only the primary ends it, since only a primary uploads, and it may restart and lead again. We guessed wrongly that rows in memory could not be found without an index by key, and that the pass for orphans needs the checkpoint too. It sees unstored calls and messages already.

**Test.** `PurgeTest.aPurgedKeysNextCommandRunsThoughCheckpointsWait`, `aSweepWithNoCheckpointFindsStoredAndUnstoredRowsOfEveryKind` and `aRefusalThatNoCheckpointHadStoredIsErasedAfterSuchASweep`. With the 5 s set to 0, 100 seeds of the simulator's purges passed, in which 2,937 sweeps ended before their checkpoints.
