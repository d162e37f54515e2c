# A cancelled call waits for a holder of its key that a restore dropped

Status: fixed.

**Found by** a model that tested from outside.

**How it showed.** `--at` dropped a command whose call with a chosen key was open. A cancelled call with that key then stayed pending for `key-lifetime`, and status showed nothing.

**Cause.** `CarriedRows` carries the claim with its holder, which is not in the new history and so never reports.

**Fix.** The waiting effect [asks whether the holder is still open](../effects/cancelled-call-waits-for-a-lost-report.md), and becomes unknown if it is not.

**Test.** `RestoredKeysTest.aCancelledCallDoesNotWaitForADroppedHolderOfItsKey`.
