# A full archive was never pruned

Status: fixed.

**Found by** an outside check by a model, on real nodes.

**How it showed.** An archive's disk filled. Two retentions later no object was gone, though nearly all had expired, and calls still waited.

**Cause.** Pruning stores a manifest before it deletes anything, and that write failed. A node that started beside a full archive did not prune at all, since it could not open its stream.

**Fix.** Pruning keeps eight spare manifests for readers. If its manifest cannot be stored and would free something, it deletes the oldest spare and tries again, until two are left. Each manifest that is stored puts one back. A node prunes even if its stream has not opened, provided that the history has a manifest.

A ballast file would serve only folders, would be missing from archives that are full already, and would have to be made again while uploads race for the room. Deleting before the manifest would look like a loss to every reader. If another program takes all room that is freed, an operator is still needed.

**Test.** `OverlappingPruningTest.aFullStoreIsPruned`, and `ArchiveUpkeepScriptsTest.nodesThatStartBesideAFullArchivePruneIt`.
