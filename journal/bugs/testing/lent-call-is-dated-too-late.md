# A lent call left after its cancellation

Status: fixed.

**Found by** simulator seeds 363703615299 and 363703617072, which failed with "no call starts after its cancellation". A primary had lent a fenced call to a helper loop, which sent it 434 ms and 72 ms later. The cancellation committed in between.

**Cause.** Nothing was asked before a fenced call's first byte. The first response was wrong: it made the checker date the call by its loan.

**Fix.** [One test says whether a call may start](../../decisions/effects/one-test-before-a-call.md), on whichever loop writes it. The checker now dates every call by its first byte.

**Test.** `TrueWithdrawalsTest`, and `CancellingTest.aCallThatWaitsForAConnectionIsStopped`.
