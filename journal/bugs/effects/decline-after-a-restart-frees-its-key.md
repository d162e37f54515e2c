# A decline after a full restart freed its key

Status: fixed.

**Found by** a model that tested from outside. A declined call [waited for `release`](refusal-is-believed-after-a-full-restart.md), and was cancelled. A different call with its chosen key was then sent, and got the stored decline.

**Cause.** A withdrawal gave the key back as one that the provider had never seen.

**Fix.** The refusal was first reported to the key's group. Now such a call is [never withdrawn](declined-call-is-withdrawn-after-a-restart.md).

**Test.** `SharedKeyWithdrawalTest.aCallThatIsCancelledAfterAnUnprovenRefusalIsUnknownAndLeavesItsKeySpent`.
