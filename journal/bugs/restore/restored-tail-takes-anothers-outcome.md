# A payout in a backup's uncommitted entries got another's outcome

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** Alice's payout was in the primary's log alone when the nodes were backed up. The cluster dropped it, and gave its ID to Bob's. After a restore
Alice's payout succeeded with Bob's answer, and was never made.

**Cause.** That of [the double charge](restored-tail-charges-twice.md). The take-over accepted whatever the receiver held under the sequence.

**Fix.** Such an effect is unknown. If an operator repeats it, the receiver is asked first, and it stays unknown if its ID is taken.

**Cost.** An effect whose ID is taken can only be resolved. So can one whose repeat was taken just before a change of primary.

**Test.** `UncertainEffectsTest.aFencedEffectNeverGetsTheOutcomeOfAnotherWithItsId`.
