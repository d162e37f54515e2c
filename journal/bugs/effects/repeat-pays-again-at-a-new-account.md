# A repeat pays again at a new account

Status: open.

**Found by** a model that tested from outside.

**How it shows.** A destination's account changes. An equal call succeeds at the former account between the operator's look at the records and the `repeat`. The repeat is accepted, and the new account pays too. At a changed host it is refused.

**Cause.** `KeyClaims.isSameCall` excuses another account for a repeat, even if the key has been answered. [Waiting for a running call](moved-repeat-overtakes-a-running-call.md) does not cover one that has just ended. No fix has been tried.

**Test.** `SharedKeyAddressTest.orIfOneWasAnsweredAtTheFormerAccount`, expected to fail.
