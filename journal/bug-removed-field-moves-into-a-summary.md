# A removed field moved into a summary

**Found by** a model, testing from outside.

**How it showed.** `Order` dropped `card` by `@JsonIgnoreProperties`. A run that put the order's `Head` as a receipt, and wrote the order back, stored the card number in the receipt.

**Cause.** The field was unknown to `Head`, and no other class declared it, so the order's put counted as its move.

**Fix.** A field that another of the run's classes ignores by name at that place does not move to another record. In its own record a class that lacks it still keeps it.

**Cost.** None.

**Test.** `SeveralReadsTest.aFieldThatIsRemovedFromARecordDoesNotMoveToItsSummary`.
