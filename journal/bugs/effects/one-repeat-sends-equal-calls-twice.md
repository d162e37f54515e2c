# One repeat sent equal calls twice

Status: fixed.

**Found by** a model that tested from outside.

**How it showed.** 150 pairs of equal calls, whose chosen key the provider ignores, were unknown. One `repeat` named all 300, and each pair acted twice.

**Cause.** A repeat [waited for its turn](repeat-overtakes-an-equal-call.md) only until the equal call had ended, even in success. The command sends 64 requests at a time, so the first of a pair had succeeded before the second was judged.

**Fix.** Such a repeat is refused once the key's group knows that an equal call was answered. That is asked again after the repeat's claim, which [no longer erases a recent answer](waiting-repeat-pays-again.md). The operator resolves the effect instead. A success whose report is lost is [another bug](repeat-follows-an-unreported-success.md).

**Test.** `SharedUnkeyedCallTest.aRepeatIsRefusedOnceAnEqualCallHasSucceeded`.
