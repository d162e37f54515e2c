# An undo's input lost its time zone

Status: fixed.

**Found by** an outside check by a model.

**How it showed.** A step booked a slot with its region, and the undo arrived with only an offset. The depot kept the slot, and the order was cancelled.

**Cause.** A stored message's input was written as for a provider, and an emitted one as for a jar.

**Fix.** The library stores what `bodyOf` gives, which is what `emit` would write. Undos that were stored before keep their bytes.

**Test.** The test kit's `StoredEffectsTest.anUndosInputArrivesAsItWasGiven`.
