# A pause did not hold when a destination went back to an earlier kind

Status: fixed.

**Found by** a model, testing [the fix for a new kind](new-kind-ends-a-pause.md) from outside.

**How it showed.** A destination went from one kind to another and back, was paused, and got the second kind again. It sent at once, while `semel status` said "paused".

**Cause.** That fix took the record with the highest number for the operator's last word, but a pause reached only the records in use.

**Fix.** A pause or a resume writes every record of the name, and only a new record takes its pause from the others.

**Cost.** None.

**Test.** `FencedOutboxTest.aPauseHoldsWhileADestinationChangesKindAndChangesBack`.
