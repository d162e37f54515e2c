# A cancelled call was written later

Status: fixed.

**Found by** a model that did not write the code, testing real processes from outside. Behind a slow handshake, its first byte left 2 s after the cancellation was acknowledged.

**Cause.** The check before the first byte asked about deadlines, but not about cancellations or pauses, and a fenced call had none.

**Fix.** [One test says whether a call may start](../../decisions/effects/one-test-before-a-call.md), and its sender asks too.

**Test.** `CancellingTest.aCallThatWaitsForAConnectionIsStopped`, `ShapedCallsTest.aStoppedCallIsNotWrittenAndSpoilsNoOther`, and the simulator's `TrueWithdrawals`.
