# A receiver without leases takes an old view's effects

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** Fixed. While a new primary cannot reach a receiver that was written for 1.0.0, that receiver still takes the old
primary's calls. Each effect still acts once.

**Cause.** Such a receiver learns of a view only from a call.

**Fix.** Such a receiver is sent no effects, so no old view has a call there. They wait until a fence's reply shows a clock, and `semel status` says why.
This page first said that no fix is possible, since waiting for the fence would stop a group for as long as one service is down. That assumed that the receiver must be served.
Halting the destination with an alarm was rejected, because the receiver's upgrade is all that is needed, and shows by itself.

**Test.** `LeaseTest.aReceiverWithoutLeasesGetsNoEffectUntilItIsUpgraded`, and planted mistake 17b. A fifth of the simulator's receivers start without a clock, and `OldViewsRejected` no longer excuses them.
