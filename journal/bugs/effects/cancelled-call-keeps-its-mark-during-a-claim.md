# A call that was cancelled during its claim was sent after a fail-over

Status: fixed.

**Found by** a model, reading an excuse in `TrueWithdrawals`.

**Cause.** The effect counted as in flight while its chosen key was claimed, so its mark stayed, and the next primary took that for a call.

**Fix.** The mark goes with the cancellation, and the excuse is gone.

**Test.** `SharedKeyWithdrawalTest.aCallThatIsCancelledWhileItsKeyIsClaimedIsNotSentByTheNextPrimary`.
