# An upgrade paused a destination that had been resumed

Status: fixed.

**Found by** a model, testing [the fix for a new kind](new-kind-ends-a-pause.md) from outside.

**How it showed.** On e92b62ad a destination went to another kind and back, each time under a pause. After the upgrade it sent nothing.

**Cause.** That release's resume left the unused record paused, and the fix copied that pause to the record in use.

**Fix.** [Only a new record](kind-changed-again-ends-a-pause.md) takes a pause from another.

**Cost.** Such a leftover still pauses the destination at its next change of kind, which `semel status` shows and a resume ends.

**Test.** `FencedOutboxTest.aPauseThatAnEarlierReleaseLeftInAnUnusedRecordPausesNothing`.
