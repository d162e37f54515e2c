# Keyed answers crowded out at-most-once answers at a hand-over

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** 576 keyed answers of 60 KB and 576 small at-most-once answers waited for handlers of 5 ms. A planned stop left 407 at-most-once effects unknown.

**Cause.** A hand-over had [begun to log keyed answers too](hand-over-runs-every-retry.md), queue by queue. Nothing commits in that step, so the first queue could use all the room for uncommitted entries.

**Fix.** At-most-once answers are logged first, then keyed refusals, and then keyed successes, which a repeat would get again.

**Cost.** None.

**Test.** `ManyStuckTest.aHandOverWithLittleRoomFirstLogsTheAnswersThatCannotBeHadAgain`.
