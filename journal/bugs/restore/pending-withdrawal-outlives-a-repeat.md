# A handler heard of a withdrawal after another history had made the call

Status: fixed.

**Found by** the simulator's `Disasters`, in seed 5200002122 at 66d08ff9 with other fixes of restores. It has not been shown on real processes.

**How it showed.** A payment was withdrawn. A restore went back to before that, and an operator repeated it. A further restore returned to the moment between the withdrawal and its handler's run. The handler then heard that the payment had never acted.

**Cause.** A restore took every logged answer for final. But an answer that its handler has yet to hear can still be put right.

**Fix.** A refusal or withdrawal that awaits its handler follows the rule for open effects. It stands only if every other history inherited it, none sent it, and the archive is complete. Otherwise it takes the ledger's success, or becomes unknown. With no other history, nothing changes.

**What failed.** The first fix took the last answer of a call that was repeated under a new ID. That is a stand-in, which always reads as a success.

**Test.** `RestoredWithdrawalsTest.aHandlerHearsOfNoWithdrawalOnceAnotherHistoryHasMadeTheCall`.
