# A cancelled call waits for a holder of its key that a restore dropped

Status: open.

**Found by** a model that tested from outside.

**How it showed.** `--at` dropped a command whose call with a chosen key was open. A cancelled call with that key then stayed pending for `key-lifetime`, and status showed nothing.

**Cause.** `CarriedRows` carries the claim with its holder, which is not in the new history and so never reports.

**Fix.** None has been tried. The carried row could turn dropped holders into its pin, but a holder may be in another group, whose cut this one does not know.

**Test.** `RestoredKeysTest.aCancelledCallDoesNotWaitForADroppedHolderOfItsKey`, which is expected to fail.
