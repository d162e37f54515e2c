# A declined Stripe invoice was paid twice

Status: fixed.

**Found by** a model that read other projects' bug reports, with a mock on real processes. A 402 from `/invoices/ID/pay` was refused, `otherwise` charged a second card, and Stripe later collected the invoice by itself.

**Fix.** [A reply is final only if it is listed for its operation](../../decisions/effects/final-only-if-listed.md).

**Test.** `PresetOperationsTest`.
