# A new primary forgot Retry-After

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** A provider asked for 600 s, and was called again 2.5 s later, after a planned stop.

**Cause.** The due time was only in memory.

**Fix.** From feature level 4 the row holds it, by the group clock, which never runs fast.

**Cost.** A reply with `Retry-After` costs a change of the row. A fail-over can lengthen the wait by a few seconds.

**Test.** `EffectFateTest.aNewPrimaryWaitsAsLongAsTheServiceAsked`, for every kind.
