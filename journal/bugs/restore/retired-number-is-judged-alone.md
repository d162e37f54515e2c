# A restored cluster missed a receiver's loss, or called it while halted

Status: fixed.

**Found by.** An outside check by a model, on real processes and with default settings.

**How it showed.** After an ordinary restore, a fenced receiver was put back to before a booking of the old cluster. If the group had changed its primary since, no alarm was raised. If not, the status said `halted`, and new bookings went out all the same.

**Cause.** Only the destination's retired number knew of that booking. A new primary gave it no queue once it had finished, and its alarm held no other number.

**Fix.** Every primary watches every retired fenced number, and [all numbers of a name halt together](../../decisions/restore/what-a-cut-keeps.md), with one text, so that one `clear-alarm` ends it.

**Test.** `RestoredEvidenceTest.aLossFromBeforeTheRestoreHaltsTheNameUntilItIsCleared`, and mistakes 86j and 86k.
