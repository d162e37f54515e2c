# Findings list one action twice, if an operator resolved it in another history

Status: fixed.

**Found by** the simulator, in seed 670777876225. A model read the trace. It has not been shown on real processes.

**How it showed.** A booking was withdrawn in one history, and made under another ID in the next. A third history began from before the withdrawal, so the booking was unknown there. An operator found the second history's action at the service, and resolved it as succeeded. A further restore dropped all three, and listed both IDs as `succeeded`. That invites a second refund.

**Cause.** The ledger does not believe the success of a call that some later history lacked, unless it was sent again. But it left out calls that had closed, although a history that begins from an earlier time has them open again. The first guess, that calls are paired by their paths, was wrong: nothing pairs them.

**Fix.** Closed calls get that doubt too. It casts doubt only on a success, so a call that stays refused is listed as refused. The resolved call is listed as `open`, and the one that acted as `succeeded`.

**Test.** `RestoreFindingsTest.anActionIsNoSuccessOfTheCallThatAnOperatorResolvedByIt`, and the seed in `RestoreScriptsTest`.
