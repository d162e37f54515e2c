# A cancelled call acted after its twin had been refused

Status: fixed.

**Found by** a model that did not write the code, testing real processes from outside. A charge was refused. An equal one was cancelled during a pause, and charged the card at the resume. No release had this bug.

**Cause.** [The fix for a paid key](shared-key-is-withdrawn-though-paid.md) guessed that a call beside any holder of the key only fetches an answer. A refused effect stayed a holder.

**Fix.** A holder [reports its verdict](../../decisions/effects/doubt-belongs-to-the-action.md). One that ends refused and free of doubt, also by `resolve`, holds the key no longer. An equal call after `key-lifetime` is therefore sent again too.

**Test.** `SharedKeyWithdrawalTest.aCancelledEffectIsWithdrawnAfterTheOtherWasRefused`.
