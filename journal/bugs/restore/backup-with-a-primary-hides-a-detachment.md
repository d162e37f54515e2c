# A backup that hears its primary does not tell of a detachment

Status: fixed.

**Found by.** A model, reading the fix of [a surviving minority](surviving-node-hides-a-detachment.md). It has been shown in a test, and not on real processes.

**How it showed.** A group is detached while its archive is down, and its backups' status says nothing of that. A restore that reaches only them, with a cluster file that lacks the `detached` line, would count the archive as complete. A retry could then act again.

**Cause.** `LoggedAttachment` reports only while the replica has no primary. It assumes that the restore can reach any primary that the replica can.

**Fix.** A restore tells each old node which nodes it has heard, and the node then reads its log of every group that none of those leads. This replaces the scan after a second with no primary, which also left that second uncovered. A drill beside a whole cluster causes no scan.

Refusing while a node names an unheard primary would need a guess at how long a dead one is still named.

**Tests.** `ArchiveWitnessScriptsTest.aBackupThatHearsItsPrimaryTellsOfADetachment`, which now asks as a restore does, and `RestoreCommandTest.aLoneBackupTellsOfADetachment`.
