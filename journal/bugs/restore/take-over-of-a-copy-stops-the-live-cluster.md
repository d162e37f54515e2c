# A take-over of a copy stopped the live cluster

Status: fixed.

**Found by** a model that tried to break [the fix that caused it](shut-out-cluster-goes-on-acknowledging.md). No release had it.

**How it showed.** A rehearsal ran `restore --take-over` on a copy of the archive. The live nodes stopped serving until they were restarted.

**Cause.** The copy lists their addresses, and the request to shut them out names only their history.

**Fix.** A take-over drains them and shuts them out only if its archive is the one that they wrote to, or `--moved` says so. After a copy the operator must stop them, as the command says.

**Test.** `FolderRestoreTest.onlyATakeOverOfTheirOwnArchiveShutsRunningNodesOut`.
