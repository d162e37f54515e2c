# A restore to before a purge lost the calls that the purge had withdrawn

Status: fixed.

**Found by.** A model, testing from outside, on real processes.

**How it showed.** A key was purged by mistake while three calls waited. `--at` brought the order back, but its calls were neither made, nor open, nor listed.

**Cause.** An open effect took its withdrawal from the ledger, and was listed only if it had a name. A purge withdraws unnamed calls too. A withdrawal is a decision of the dropped history, and no fact outside it.

**Fix.** A withdrawal stands only if the restored row is cancelled, or its deadline has passed. Any other is listed, and its effect becomes unknown. Leaving it open would book an order that its customer has cancelled. A fenced receiver has closed that ID, so `repeat` emits the call under a new one.

**Test.** `RestoredWithdrawalsTest.aCallThatADroppedPurgeWithdrewIsListedAndWaitsForAnOperator`.
