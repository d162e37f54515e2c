# An effect clashes with its own claim

Status: fixed.

Fixed.

**Found by** a model that did not write the code, by reading it and then on a real node.

**How it showed.** A wrong header made a provider answer 401. After the header was mended, a waiting effect with a chosen key was not sent, though it was not in doubt.

**Cause.** A claim holds a hash of the call, which covers the address. The effect's next claim had another hash, and so passed for a different call. It became unknown, with itself as the key's owner.

**Fix.** A key's only owner may change its call. An effect in doubt never gets that far, since a new address makes it unknown first. A key that two effects share stays with the old call,
because the other may have acted there.

**Test.** `ChosenKeyTest.anEffectTakesItsOwnClaimToANewAddressUnlessAnotherSharesIt`.
