# The findings missed a call that another history had repeated under the same ID

Status: fixed.

**Found by.** The simulator's `Disasters`, in seed 417. A model traced it.

**How it showed.** An SMS was cancelled and withdrawn. A restore went to before the cancellation, and an operator had it repeated. A second restore returned to after the withdrawal. The order read "not sent", and no line listed the SMS.

**Cause.** The ledger listed only effects that were emitted in the entries that it read.

**Fix.** It also lists an effect that has ended in the restored state, and that a later history repeats.

**Test.** `RestoredWithdrawalsTest.aReturnToAWithdrawalListsTheRepeatOfAnotherHistory`.
