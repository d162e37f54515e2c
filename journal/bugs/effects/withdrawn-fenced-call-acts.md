# A withdrawn fenced call acted

Status: fixed.

**Found by** a model that did not write the code, testing real processes from outside. nginx repeated a slow call at a second receiver process, which said `lease-expired`. The effect was withdrawn, and the first copy then acted under the renewed lease.

**Cause.** One reply was taken to speak for every copy of the call.

**Fix.** `lease-expired` is a doubt, so the effect is sent again until it has a final answer. Withdrawing it by `closed` was rejected: that call forgets outcomes, and does not say what was taken.

**Test.** `CancellingTest.aCallThatMetAnExpiredLeaseIsNotWithdrawn`. The simulator's proxy now delivers a late copy of each such call.
