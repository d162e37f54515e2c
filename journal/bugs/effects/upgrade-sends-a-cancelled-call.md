# A rolling upgrade sent a cancelled call

Status: fixed.

**Found by** a model that did not write the code, testing real processes from outside. Two equal calls were cancelled unsent while one node ran level 7, and the second acted. No release had this bug.

**Cause.** [The fix for a paid key](shared-key-is-withdrawn-though-paid.md) asked in the old form below level 8, on the guess that one claim too many is harmless. That form always takes the key.

**Fix.** Such a withdrawal waits for level 8. Withdrawing unasked, as level 7 did, would call a paid action undone. A claim from below level 8 says nothing of how its call ended, so a cancelled effect that meets one becomes unknown. `anActionThatWasDoneIsNotWithdrawn` had expected a call in both cases, and now expects the wait and the unknown.

**Test.** `SharedKeyUpgradeTest.aCancellationDuringAnUpgradeClaimsNothing`.
