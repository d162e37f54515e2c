# Block files that were away for a moment left a cluster blank

Status: fixed.

**Found by** a model that tested from outside.

**How it showed.** The files in `store/blocks` of three running nodes were moved away and back. All three set their disks aside, and no restart helped. The release before halted, and came back with the files.

**Cause.** A write or a deletion took a missing file for damage, unless [its folder was missing too](absent-folder-leaves-a-node-blank.md).

**Fix.** Both rules are undone, and the node halts.

**Cost.** Files that are really gone [need a restart](deleted-file-halts-its-node.md). That page also has the cases in which a node still gives up its disk too soon.

**Test.** `BlockStoreTest.aWriteOrDeletionThatMeetsAMissingFileIsAFailureAndNotDamage`.
