# A new queued call took a dropped call's outcome

Status: fixed.

**Found by** an outside check by a model, on a real node.

After `restore --at`, a new command queued a payout behind a backlog. It was equal to one that a dropped command had queued there. Its handler heard the dropped payout's outcome, and it was never sent.

**Cause.** A sequence's calls all carry the ID of the command that began the backlog, so that command's ledger held the dropped payout. The new call took the doubts of the run that emitted it, and the ledger compared only destination, path and body. Its handler's calls, and a kept command's queued call, could take others' outcomes in the same way.

**Fix.** A stored effect has [only the doubts of its origin](../../decisions/restore/keys-that-timing-chose.md), and passes that on. The ledger also compares once names.

**Test.** `QueuedAfterARestoreTest`.
