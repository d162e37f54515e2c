# A second full restart forgot a key's age

Status: fixed.

**Found by** a model that did not write the code, testing real processes from outside. After old snapshots and one more restart, a charge went out under a forgotten key.

**Cause.** Each restart replaced the time of the one before.

**Fix.** From level 8 on, a group keeps its last eight restarts, and the oldest takes the earliest time of those before it. A key's age counts from the earliest unreleased one that covers its effect. Keeping only the earliest time was rejected: nobody releases a restart that held nothing, so the next one would hold every keyed call.

**Test.** `FullRestartTest.aSecondRestartDoesNotMakeAKeyYoungAgain`.
