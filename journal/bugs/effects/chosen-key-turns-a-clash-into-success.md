# A chosen key turned a clash into a success

Status: fixed.

**Found by** a model that did not write the code, testing real processes from outside. A booking's only attempt got 409 about another order, and read as succeeded.

**Cause.** Any `duplicate` was a success if the key was chosen.

**Fix.** It is one only if an attempt under that key may have acted. [The key's row](../../decisions/effects/doubt-belongs-to-the-action.md) is asked, and notes a clash, so that a later effect cannot take the same 409 for the first one's success. A test had expected the old verdict for a command that is retried after a restore's release. That case is unknown now, as with a generated key.

**Test.** `SharedKeyTest.aDuplicateOnTheOnlyAttemptIsNoSuccessForItOrALaterEffect`.
