# A late answer about a key halted the primary

Status: fixed.

**Found by** a model that read the code. An engine test then showed it: an operator resolved a cancelled call while its key's group was being asked, and the answer broke an invariant.

**Cause.** [Logging when a shared key expires](../../decisions/effects/doubt-belongs-to-the-action.md) guessed that a closed effect has a logged answer. One with no handler that an operator closes has none.

**Fix.** Nothing is logged for a closed effect.

**Test.** `SharedKeyWithdrawalTest.aLateAnswerAboutItsKeyLeavesAClosedEffectAlone`.
