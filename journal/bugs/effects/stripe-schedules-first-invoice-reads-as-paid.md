# A Stripe schedule succeeded before its first payment

Status: fixed.

**Found by** a model that read other projects' bug reports, with a mock on real processes. Its first invoice is a draft for an hour, and the read of invoices let every draft pass.

**Fix.** [A reply is final only if it is listed for its operation](../../decisions/effects/final-only-if-listed.md).

**Test.** `PresetOperationsTest`.
