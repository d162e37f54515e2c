# A node halts if its folder is deleted under it

Status: open.

**Found by** a model that tested from outside.

**How it shows.** After `rm -rf` of a running node's `current` or `current/store`, it halts with 70. It takes a new identity and rejoins only at its next start. Nothing is lost.

**Cause.** The node cannot tell a folder that was deleted from one that was moved or unmounted.

**What was tried.** Taking a missing folder for damage rejoins by itself, but [leaves a cluster blank](absent-folder-leaves-a-node-blank.md) whose folders were only away. That is worse, so it was undone.

**A fix that was not built.** The node could close its files, and set them aside only once each of its groups has a primary without it. The same wait at a start would help a majority of nodes that are started while their folders are away. Today those set the rest of their files aside, and an operator must rename each `set-aside-N` to `current`.

**Test.** `RestartTest.aNodeWhoseFolderIsDeletedUnderItRejoinsWithNoRestart`, expected to fail.
