# An old node forgets its shut-out when it restarts without the archive

Status: fixed.

**Found by.** A model, reading the fix of [the shut-out](shut-out-cluster-goes-on-acknowledging.md). It has been shown in a test, and not on real processes.

**How it showed.** A take-over shuts out old nodes that cannot reach the archive. They restart, and acknowledge a command that the new cluster will never have. Calls that wait for the archive still do not leave.

**Cause.** `Host.onSealed` sets a flag in memory. A new process can learn of the seal only from the archive.

**Fix.** A node that hears of the seal, from the archive or from a restore, stores an empty file `shut-out-CLUSTER` in its data folder before it confirms. A host that finds the file serves nothing. The name has the cluster, so no import or restore need clear it. A node that was only pointed at a sealed copy now needs that file deleted.

Refusing commands until the archive has been read would have stopped a sound cluster that restarts during an outage.

**Tests.** `ArchiveWitnessScriptsTest.nodesThatWereShutOutAcknowledgeNothingAfterARestartWithoutTheArchive`, and on real processes `BackupTest.aTakeOverShutsOutNodesThatCannotSeeItsSeal`.
