# A cancelled call waits for a lost report

Status: open.

**Found by** a model, in an engine test, while it fixed [a like wait](cancelled-call-waits-for-nobody.md). A call is refused, and the primary changes before it has closed. An equal call that is cancelled then stays pending for up to `key-lifetime`. It is not sent.

**Cause.** [A holder's report](../../decisions/effects/doubt-belongs-to-the-action.md) is only in its primary's memory.

**Fix.** None has been tried. The report could be logged, or the waiting effect could ask whether the holder is still open. Meanwhile, `resolve` the cancelled call.

**Test.** `SharedKeyTest.aCancelledEffectEndsThoughTheOtherClosesUnderALaterPrimary` is expected to fail.
