# A folder that was away for a moment left its node blank

Status: fixed.

**Found by** a model that tested from outside.

**How it showed.** A running node's `current/store` was moved away and back. The node had set its log aside and taken a new identity, so no restart helped. A lone node never served again, nor did three nodes that all met the fault. No file was deleted, but the parts lay in two folders. The release before halted, and came back with the folder.

**Cause.** [An earlier fix](deleted-file-halts-its-node.md) took every missing file for damage. A lone node also set its files aside if it started without its log or its store, as it always had, though it has nobody to copy from.

**Fix.** That fix is undone, so a write or a deletion that meets a missing file halts the node. A cluster's only node halts on any damage, and sets nothing aside.

**What failed.** Sparing only a missing folder [was not enough](moved-block-files-leave-a-cluster-blank.md).

**Cost.** A folder that is really gone [needs a restart](deleted-file-halts-its-node.md).

**Tests.** `BlockStoreTest.aWriteOrDeletionThatMeetsAMissingFileIsAFailureAndNotDamage` and `RestartTest.aLoneNodeThatStartsWithoutItsStoreHaltsAndServesOnceThatIsBack`.
