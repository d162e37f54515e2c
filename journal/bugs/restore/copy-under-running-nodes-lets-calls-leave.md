# A copy that replaced the archive under running nodes let calls leave

Status: fixed.

**Found by.** The simulator's `Disasters`, in two of its first 23 runs. A model traced it.

**How it showed.** The storage was swapped for a copy while the nodes ran. Calls went on, and the original still counted as complete without them. Only a fenced receiver stopped the release of its restore.

**Causes.** There were two.

1. A node compared the origin only every 2 s. Until then, segments in the copy counted as archived.
2. The copy held the running nodes' tokens, which list the original's origins. A restarted node read one, and listed those origins in the copy, which then passed for the original for good.

**Fix.** `LossCheck.confirm` compares the origin after each write. That costs one `stat` or HEAD a segment, which calls wait for and commands do not. A node replaces its token if that lists an origin which the storage lacks, and adopts origins only in the storage where it first put its token.

**Wrong guess.** The first cause seemed to be all, but the trace had calls after every node had restarted. Replacing the token was not enough either: in two of 360 more runs the copy came just as the nodes had started, and a peer had found the token in the original.

**Tests.** `ArchiveGateScriptsTest.aCopyThatIsPutUnderRunningNodesLetsNothingLeaveEvenAtFirst`, `aCopyThatArrivesWhileNodesExchangeTokensIsNotAdopted` and `aRestartedNodeDoesNotTakeACopyForTheOriginalOnACopiedToken`. The second misses the moment, and passes without the check of where the token was first put. `SharingCheckTest` sets that moment up, and fails without it.
