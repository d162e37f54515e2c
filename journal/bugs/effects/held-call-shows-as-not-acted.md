# A call that was held after a full restart was shown as not having acted

Status: fixed.

**Found by** a model that did not write the code, testing real processes from outside. Two did, each by itself. A bare `resolve --refused` was taken for a booking that a lost history had made.

**Cause.** Reports and `resolve` went by the effect's own attempts.

**Fix.** Both also ask whether an unreleased restart or a proved rollback covers it. Its state stays as it was, so an existing `--expect` still fits.

**Test.** `FullRestartTest.anEffectThatALostHistoryMayHaveSentIsShownSo`.
