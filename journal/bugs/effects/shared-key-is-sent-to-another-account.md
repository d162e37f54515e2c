# A shared key was sent to another account

Status: fixed.

**Found by** a model that did not write the code, testing real processes from outside. One payout was made on each of two accounts.

**Cause.** The claim covered the address without its account.

**Fix.** [The key's row](../../decisions/effects/doubt-belongs-to-the-action.md) has the account, and the later effect is not sent.

**Test.** `SharedKeyAddressTest.itIsNotSentToAnotherAccount`.
