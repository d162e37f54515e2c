# A payment at a card reader got a verdict too early

Status: fixed.

**Found by** a model that read other projects' bug reports, with a mock on real processes. A timeout was refused though the reader may have had the payment, and a reader with a null `status` succeeded before a card was shown.

**Fix.** [A reply is final only if it is listed for its operation](../../decisions/effects/final-only-if-listed.md).

**Test.** `PresetOperationsTest`.
