# An order that PayPal was authorizing read as refused

Status: fixed.

**Found by** a model that read other projects' bug reports, with a mock on real processes. The preset knew `ORDER_COMPLETION_IN_PROGRESS`, but not its twin for `/authorize`, so `otherwise` charged a second card.

**Fix.** [A reply is final only if it is listed for its operation](../../decisions/effects/final-only-if-listed.md).

**Test.** `PresetOperationsTest`.
