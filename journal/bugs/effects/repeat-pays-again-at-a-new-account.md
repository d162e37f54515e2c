# A repeat paid again at a new account

Status: fixed.

**Found by** a model that tested from outside.

**How it showed.** A destination's account changed. An equal call succeeded at the former account between the operator's look at the records and the `repeat`. The repeat was accepted, and the new account paid too.

**Cause.** `KeyClaims.isSameCall` excused another account for a repeat, even if the key had been answered. [Waiting for a running call](moved-repeat-overtakes-a-running-call.md) does not cover one that has just ended.

**Fix.** An answered key follows no repeat to another account, just as it follows none to another host.

**Cost.** If only a token was replaced and `account` is not set, such an effect must be resolved, where a repeat could have fetched the answer.

**Test.** `SharedKeyAddressTest.orIfOneWasAnsweredAtTheFormerAccount`.
