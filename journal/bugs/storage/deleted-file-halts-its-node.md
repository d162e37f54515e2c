# A file that was deleted under a node halted it

Status: fixed.

**Found by** a model that tested from outside.

**How it showed.** A running node's block files were deleted. It halted with 70 when it came to delete one itself, and took a new identity only at its next start. Other damage needs no restart. Nothing was lost.

**Cause.** Only a read took a missing file for damage. To a write or a deletion it was a failed disk. The log did the same with its segments.

**Fix.** The log and the block store take a missing file for damage, whatever they were doing with it. A missing folder [is another matter](absent-folder-leaves-a-node-blank.md).

**Wrong guess.** A first run showed no halt, because the node reads and writes through open descriptors. It needs records that expire. For the same reason, a node may notice late.

**Tests.** `BlockStoreTest.aFileThatVanishesIsDamageWhenItIsToBeWrittenOrDeleted` and `OldDiskScriptsTest.aNodeWhoseLogVanishesUnderItRejoinsWithNoRestart`.
