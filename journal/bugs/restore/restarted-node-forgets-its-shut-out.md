# An old node forgets its shut-out when it restarts without the archive

Status: open.

**Found by.** A model, reading the fix of [the shut-out](shut-out-cluster-goes-on-acknowledging.md). It has been shown in a test, and not on real processes.

**How it showed.** A take-over shuts out old nodes that cannot reach the archive. They restart, and acknowledge a command that the new cluster will never have. Calls that wait for the archive still do not leave.

**Cause.** `Host.onSealed` sets a flag in memory. A new process can learn of the seal only from the archive.

**Why it is open.** The node must store the seal in its data folder, which changes that folder's format. An import or a restore into the folder must then clear it. Refusing commands until the archive has been read would instead stop a sound cluster that restarts during an outage. Neither has been tried.

**Test.** `ArchiveWitnessScriptsTest.nodesThatWereShutOutAcknowledgeNothingAfterARestartWithoutTheArchive` is expected to fail.
