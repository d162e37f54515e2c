# A rolling restart left a keyed destination's unkeyed calls unknown

Status: fixed.

**Found by** a model that tested from outside. Under Stripe `DELETE` calls of 0.5 s, a plain rolling restart left 9 of 99 for an operator. The same calls to an at-most-once destination left none.

**Cause.** A hand-over waited by the destination's kind. Since presets know their operations, whether a call can be repeated belongs to the call.

**Fix.** The dispatcher notes each third party's call in flight whose key is not honoured, and a hand-over waits for those. That is one more match of the preset's pattern for each keyed call.

**Test.** `UnkeyedOperationTest.aHandOverWaitsForItAloneAndNoOtherStarts`.
