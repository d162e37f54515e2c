# A paid key was withdrawn after a new token

Status: fixed.

**Found by** a model that did not write the code, testing real processes from outside. A charge was paid, and the token replaced. An equal charge showed as not acted, and was withdrawn.

**Cause.** [The fix for a paid key](shared-key-is-withdrawn-though-paid.md) took an equal call of another account for a different action. So it did at another of a destination's `urls`.

**Fix.** The key's row also has a hash of the call without its address, which decides whether the action may be done. The answer cannot be fetched from elsewhere, so the effect becomes unknown.

**Test.** `SharedKeyAddressTest.anActionThatWasDoneElsewhereIsNotWithdrawn`.
