# A late claim took a key that had been given back

Status: fixed.

**Found by** a model that did not write the code, testing real processes from outside. A node woke from a pause and passed on old claims. Withdrawn calls then held their keys again, and new calls with them became unknown.

**Cause.** Claims may be repeated and reordered, and the row could not tell one that came after its effect's release.

**Fix.** The row names the last eight effects that gave it back, and takes no claim from them but an operator's repeat.

**Cost.** Withdrawing a call that never claimed its key now takes a commit at the key's group.

**Test.** `SharedKeyWithdrawalTest.aLateCopyOfAWithdrawnEffectsClaimLeavesTheKeyFree`.
