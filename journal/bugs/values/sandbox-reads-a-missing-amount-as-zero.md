# The test kit read a missing amount as zero

Status: fixed.

**Found by** a model, testing from outside.

`Reply.as` and `Call.body` gave 0 for a `long` that the JSON lacked.

**Cause.** Their mapper was the only one that was not strict.

**Fix.** Every mapper is.

**Test.** `CarriedValuesTest.theKitReadsNoAmountThatNobodyWrote`.
