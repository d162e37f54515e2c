# Findings list one action twice, if an operator resolved it in another history

Status: open.

**Found by** the simulator, in seed 670777876225. A model read the trace. It has not been shown on real processes.

**How it shows.** Two histories emit one booking, with paths that differ. One makes it. In the other, an operator finds it at the service, and resolves it as succeeded. A further restore drops both, and lists both as `succeeded`. That invites a second refund.

**Cause.** The ledger pairs calls of different histories by their keys or contents, and these differ.

**No fix has been tried.** A finding could say that its success is an operator's word, and no service's answer.

**Test.** `RestoreScriptsTest.anActionThatAnOperatorResolvedInAnotherHistoryIsListedOnce` is expected to fail.
