# A handler hears a withdrawal before the receivers have confirmed the archive

Status: fixed.

**Found by** the simulator's `Disasters`, in seed 6000313, one of about 20,000 at 79ad4966. It has not been shown on real processes.

**How it showed.** A booking was withdrawn. A restore went back to before that, and an operator repeated it. That cluster was detached before it had uploaded any entry, and was then lost with its `detached` line. A further restore returned to the moment between the withdrawal and its handler's run, and took the archive for complete. The receiver stopped the release, and the operator restored again with `--incomplete`. But the handler had already heard that the booking never acted.

**Cause.** [A pending refusal or withdrawal stands](pending-withdrawal-outlives-a-repeat.md) if the archive is complete and shows no other history's call. Calls wait for the receivers to confirm that, but handlers run as soon as the nodes start. A refusal that an open effect takes from the ledger has the same gap.

**Tried and not kept.** Postponing every refusal's handler while its destination is held by a complete restore. That took six lines, kept the handler in the test from hearing, and broke no other test of restores in the engine. But it changes every ordinary restore to an earlier time. Each refused call would show as a failed handler until the release, and wait up to 30 s after it. An operator's `resolve` would not close its effect, and a second restore before the release would make them all unknown. A proper fix needs a state in which an outcome waits for the release.

**Rejected.** Making such refusals unknown whenever another history has begun. A restore that is only run again with `--afresh` begins one too, and a restore to the end of a complete archive must need no operator.

**Fix.** [A narrower form of that](../../decisions/restore/believing-only-successes.md): a history counts if it has entries, or began by dropping anything.

**Test.** `RestoredWithdrawalsTest.aHandlerHearsOfNoWithdrawalWhileAReceiverCanStillShowALostRepeat`.
