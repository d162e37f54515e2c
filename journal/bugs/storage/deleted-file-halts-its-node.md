# A node halts if its files are deleted under it

Status: open.

**Found by** a model that tested from outside.

**How it shows.** A running node's block files, its log, or its whole `current` folder are deleted. It halts with 70 when it comes to write or delete one, and takes a new identity only at its next start. Other damage needs no restart. Nothing is lost.

**Cause.** Only a read takes a missing file for damage. To a write or a deletion it is a failed disk. The node cannot tell files that were deleted from files that were moved or unmounted, perhaps on every node at once.

**Tried and undone.** Taking every missing file for damage rejoins by itself, but [left a cluster blank](absent-folder-leaves-a-node-blank.md) whose folders were only away. Sparing a missing folder [did the same](moved-block-files-leave-a-cluster-blank.md) when only the files were away. Both are worse than a halt.

**A fix that was not built.** The node could close its files, and set them aside only once each of its groups has a primary without it. The same wait would help a majority of nodes that are started, or that read a block file which they do not have open, while their files are away. Today those set the rest of their files aside, and an operator must rename each `set-aside-N` to `current`.

**Wrong guess.** A first run showed no halt, because the node reads and writes through open descriptors. It needs records that expire. For the same reason, a node may notice late.

**Tests.** `OldDiskScriptsTest.aNodeWhoseLogVanishesUnderItRejoinsWithNoRestart` and `RestartTest.aNodeWhoseFolderIsDeletedUnderItRejoinsWithNoRestart`, both expected to fail.
