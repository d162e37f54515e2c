# A slow bucket outlasted a take-over's drain

Status: fixed.

**Found by** an outside check by a model, on real nodes.

**How it showed.** With 64 groups and a healthy bucket 150 ms away, the old cluster refused its clients for 30 s, and then acknowledged commands again while the take-over still ran. The command exited with 0 and no warning. The new cluster lacked 211 of 7,842 acknowledged orders, and 397 of 2,335 in another run.

**Cause.** The drain's lease of 30 s was renewed only until the groups were drained. The plan was then drafted again, in about 360 requests one after another, and nothing looked at the lease before the seal.

**Fix.** [A take-over proves what it keeps](../../decisions/restore/a-take-over-proves-what-it-keeps.md). A thread renews the drain until the nodes are told of the seal, and the seal needs a proof that has stood without a break.

**Test.** `OldClusterTest.theDrainIsRenewedWhileTheCommandDoesOtherWork` and `aCutAfterTheDrainUndoesItsProof`, `FolderRestoreTest.aTakeOverSealsNothingWhileRunningNodesHaveNotConfirmedTheDrain`, and `BackupTest.aTakeOverShutsOutNodesThatCannotSeeItsSeal`.
