# A backup that hears its primary does not tell of a detachment

Status: open.

**Found by.** A model, reading the fix of [a surviving minority](surviving-node-hides-a-detachment.md). It has been shown in a test, and not on real processes.

**How it showed.** A group is detached while its archive is down, and its backups' status says nothing of that. A restore that reaches only them, with a cluster file that lacks the `detached` line, would count the archive as complete. A retry could then act again.

**Cause.** `LoggedAttachment` reports only while the replica has no primary. It assumes that the restore can reach any primary that the replica can.

**Why it is open.** A backup does not unpack its entries, so it would have to scan them for each request of its status, or for a new request that only a restore makes. The restore could instead refuse while a node names a primary that it has not heard, but must then tell that from a primary that has just died. Neither has been tried.

**Test.** `ArchiveWitnessScriptsTest.aBackupThatHearsItsPrimaryTellsOfADetachment` is expected to fail.
