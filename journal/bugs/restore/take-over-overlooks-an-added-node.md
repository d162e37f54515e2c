# A take-over overlooked an added node

Status: fixed.

**Found by** a model that tested from outside.

**How it showed.** After `semel nodes add`, a planned take-over neither drained nor told the new node, and lost its last acknowledged commands.

**Cause.** The restore took the old nodes from the manifest, which lists those of one node's cluster file at its start.

**Fix.** It asks those nodes for their cluster map, and adds the nodes of the latest.

**Test.** `FolderRestoreTest.aTakeOverDrainsNodesThatNoManifestLists`.
