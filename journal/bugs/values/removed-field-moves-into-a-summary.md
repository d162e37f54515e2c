# A removed field moved into a summary

Status: obsolete since [A closed set of types, and no lossy write](../../decisions/values/closed-set-of-types.md).

**Found by** a model, testing from outside.

**How it showed.** `Order` dropped `card` by `@JsonIgnoreProperties`. A run that put the order's `Head` as a receipt, and wrote the order back, stored the card number in the receipt.

**Cause.** The field was unknown to `Head`, and no other class declared it, so the order's put counted as its move.

**Fix.** Unknown fields [no longer go to another record](moves-drop-newer-fields.md).

**Cost.** An older jar's copy or move lacks the newer fields, as in every release.

**Test.** `SeveralReadsTest.aFieldThatIsRemovedFromARecordDoesNotMoveToItsSummary`.
