# The findings missed a call that another history had repeated under the same ID

Status: fixed.

**Found by.** The simulator's `Disasters`, in seed 417. A model traced it.

**How it showed.** An SMS was cancelled and withdrawn. A restore went to before the cancellation, and an operator had it repeated. A second restore returned to after the withdrawal. The order read "not sent", and no line listed the SMS.

**Cause.** The ledger listed only effects that were emitted in the entries that it read.

**Fix.** It also lists an effect that has ended in the restored state, and that a later history repeats.

**Test.** `RestoredWithdrawalsTest.aReturnToAWithdrawalListsTheRepeatOfAnotherHistory`.

**Found again** by seed 6024657. The first fix covered only effects that the restored state had emitted. One restore dropped a command whose call was withdrawn, a second returned to while that call was open, and an operator had it repeated. A third returned to the history without the command, and listed nothing. Its only line, from the first restore, said "withdrawn". The ledger now lists every repeat of an effect that is not open in the restored state. `RestoreFindingsTest.aRepeatIsListedThoughAnEarlierRestoreHadDroppedItsCommand` shows it.
