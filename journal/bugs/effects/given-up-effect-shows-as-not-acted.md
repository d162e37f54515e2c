# An effect that may have acted showed ACTED no

Status: fixed.

**Found by.** A model, reading the code.

**How it showed.** In a test, an unknown effect that had acted was resolved as refused, and its handler failed. It was then listed with
`ACTED no`.

**Cause.** The column followed the stored answer, which was the operator's. A fenced receiver's final 5xx also counted as proof that nothing
was done.

**Fix.** A pending outcome keeps its doubt, and a 5xx proves nothing. The simulator no longer excuses such reports.

**Cost.** After a fail-over or a spill, every pending outcome shows `ACTED` as possible.

**Test.** `EffectFateTest.anEffectInDoubtThatWasGivenUpStillSaysThatItMayHaveActed`.
