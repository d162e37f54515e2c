# A call that a lost history had repeated was said never to have acted

Status: fixed.

**Found by.** A model, testing from outside, on real processes.

**How it showed.** A restore went back before a cancellation, and the operator repeated the call. That history then lost the end of its archive. After `--incomplete` the effect still said "it never acted", and a second repeat booked twice.

**Cause.** [The fix for dropped withdrawals](restore-before-a-purge-loses-calls.md) weighed that claim only when it came from the ledger. We had not thought of a restored state that already holds it, in an open effect or in the stored fate of a follow-on.

**Fix.** Each restore weighs the claim again. An open effect keeps it only if the archive is complete, every other history inherited the effect, and none has repeated it. A follow-on keeps it only if a single restore covers its chain. Otherwise the effect says that another history may have sent it.

**Test.** `RestoredWithdrawalsTest.aWithdrawnCallThatALostHistoryRepeatedIsNotSaidNeverToHaveActed` and `aWithdrawnFollowOnThatALostHistoryRepeatedIsNotSaidNeverToHaveActed`.
