# An update of a PayPal order was sent again and again

Status: fixed.

**Found by** a model that did not write the code, testing real processes from outside. With no fault, each of two updates was applied about 15 times in 30 s, and the first undid the second.

**Cause.** The preset had no rule for a 204, so the call stayed in doubt. Beneath that, every call to a keyed destination was taken to honour its key. PayPal's two PATCH operations, `/track` and `/confirm-payment-source` take none.

**Fix.** [A preset knows its operations](../../decisions/effects/presets-know-operations.md). A rule for 204 alone would have left the repeat after a timeout or a fail-over.

**Test.** `PresetOperationsTest` and `UnkeyedOperationTest`.
