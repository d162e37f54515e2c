# Two equal DELETEs with one chosen key were never sent

Status: fixed.

**Found by** a model that did not write the code, testing real processes from outside. With the Stripe preset the second was always unknown, and after one 429 both were.

**Cause.** The provider ignores that key, so any other holder counted as a call that must not be repeated.

**Fix.** That holds only for a POST, which could create or pay twice. With another method each effect is sent at most once.

**Test.** `SharedKeyTest.ifTheProviderIgnoresTheKeyOnlyASecondPostIsHeld`.
