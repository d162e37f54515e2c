# An effect with a shared key was shown as not having acted

Status: fixed.

**Found by** a model that did not write the code, testing real processes from outside. `effects show` said so of a refund that had been made.

**Cause.** Only a claim told an effect that its key was shared.

**Fix.** [The key's row](../../decisions/effects/doubt-belongs-to-the-action.md) is read for each waiting effect of a list, and before a `resolve`. No answer counts as a doubt.

**Test.** `SharedKeyTest.anOperatorIsToldThatTheOtherEffectMayHaveActed`.
