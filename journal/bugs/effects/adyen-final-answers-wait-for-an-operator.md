# Final answers of Adyen's v72 waited for an operator

Status: fixed.

**Found by** a model that read other projects' bug reports, with a mock on real processes. A session's update, a tax calculation and an amount update that was answered at once matched no rule.

**Fix.** [A reply is final only if it is listed for its operation](../../decisions/effects/final-only-if-listed.md).

**Test.** `PresetOperationsTest`.
