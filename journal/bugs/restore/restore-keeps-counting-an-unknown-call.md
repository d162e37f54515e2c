# Status counted unknown effects that a restore had settled

Status: fixed.

**Found by** a model that read the trace of seed 5200001388.

**How it showed.** A call was unknown at the time that was restored, and took its outcome from the ledger. Status went on counting it as unknown, and no list showed it.

**Cause.** The restore rewrote the row, and kept the destination's logged count. Loading the rows corrects only a count that is too low.

**Fix.** The restore counts the unknown rows as it settles them.

**Test.** `RepeatedRestoresTest.anUnknownCallThatTakesItsOutcomeFromTheLedgerIsNoLongerCounted`.
