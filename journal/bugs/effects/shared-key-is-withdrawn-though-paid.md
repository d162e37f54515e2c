# An effect was withdrawn though its shared key had been paid

Status: fixed.

**Found by** a model that did not write the code, testing real processes from outside. Its `otherwise` then ran for a paid order.

**Cause.** Only a claim told an effect that its key was shared, and a withdrawal made none.

**Fix.** [The key's row](../../decisions/effects/doubt-belongs-to-the-action.md) is asked before a withdrawal. If another effect has had its answer under the key, this one is sent, and gets that answer.

**Test.** `SharedKeyWithdrawalTest.anActionThatWasDoneIsNotWithdrawn`.
