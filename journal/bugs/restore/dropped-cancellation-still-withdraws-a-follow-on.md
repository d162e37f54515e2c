# A cancellation that a restore dropped still withdrew a follow-on

Status: fixed.

**Found by.** A model, testing from outside, on real processes.

**How it showed.** A client cancelled a booking while it waited behind a charge. After a restore to before that, the cancellation got 409, yet the booking read `withdrawn` and nothing was open.

**Cause.** A run that cancels what it has just emitted gives the call a deadline that has always passed. [The fix for dropped withdrawals](restore-before-a-purge-loses-calls.md) took that for a true deadline, though it was a decision of the dropped history.

**Fix.** The ledger counts such a withdrawal as dropped. The call stays withdrawn only if the handler cancels it again when it runs in the restored history. The findings are written before that run, so they list the call as `withdrawn-later` either way.

**Test.** `RestoredWithdrawalsTest.aFollowOnStaysWithdrawnOnlyIfItsCancellationIsKept`.
