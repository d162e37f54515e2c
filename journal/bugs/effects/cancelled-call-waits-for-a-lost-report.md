# A cancelled call waits for a lost report

Status: fixed.

**Found by** a model, in an engine test, while it fixed [a like wait](cancelled-call-waits-for-nobody.md). A call is refused, and the primary changes before it has closed. An equal call that is cancelled then stays pending for up to `key-lifetime`. It is not sent.

**Cause.** [A holder's report](../../decisions/effects/doubt-belongs-to-the-action.md) is only in its primary's memory.

**Fix.** The waiting effect asks the holder's group whether that is still open. If not, it strikes the holder off as one that may have acted, and becomes unknown. So holders no longer report that they leave. This needs feature level 9.

**Rejected.** A report from the next primary can be lost too. Closing only after the report would make every outcome wait for another group.

**Test.** `SharedKeyWithdrawalTest.aCancelledEffectEndsThoughTheOtherClosesUnderALaterPrimary`.
