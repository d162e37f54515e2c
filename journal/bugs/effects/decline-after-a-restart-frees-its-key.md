# A decline after a full restart freed its key

Status: fixed.

**Found by** a model that tested from outside. A declined call [waited for `release`](refusal-is-believed-after-a-full-restart.md), and was cancelled. A different call with its chosen key was then sent, and got the stored decline.

**Cause.** A withdrawal gave the key back as one that the provider had never seen.

**Fix.** The refusal is reported to the key's group first.

**Test.** `SharedKeyWithdrawalTest.aCallThatIsWithdrawnAfterAnUnprovenRefusalLeavesItsKeySpent`.
