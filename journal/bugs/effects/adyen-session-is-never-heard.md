# Some of Adyen's successes were never heard

Status: fixed.

**Found by** a model that did not write the code, testing real processes from outside. Calls to `/sessions` and `/paymentLinks` got 201, and were retried for as long as their keys lasted.

**Cause.** The preset knew only payments and their modifications.

**Fix.** It has a verdict for [each operation](../../decisions/effects/presets-know-operations.md) of Checkout, and any other success of Adyen's own is unknown.

**Test.** `PresetOperationsTest`.
