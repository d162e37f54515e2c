# A fail-over left hundreds of answered at-most-once calls unknown

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** With memory spent between checkpoints, a killed primary left up to 684 effects unknown, where `concurrency` was 8.

**Cause.** An answer freed its slot at once. Outcomes waited for room in the log, while marks and calls went on until 2,048 answers waited.

**Fix.** An at-most-once effect keeps its slot until its answer is in the log. The next call's mark comes later in the log and must commit
first, so no prefix of the log has more marks than `concurrency`.

**Cost.** At-most-once calls go no faster than their outcomes.

**Test.** `EffectFateTest.aFailOverLeavesNoMoreUnknownsThanTheConcurrencyThoughOutcomesWait`.
