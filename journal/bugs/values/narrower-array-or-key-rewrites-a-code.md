# A narrower array or key rewrote a code

Status: fixed.

**Found by** a model, testing from outside.

`["007"]` read as a `long[]` was put back as `[7]`, and so was a key read as an `Integer`.

**Cause.** Jackson reads those with no deserializer that the check for narrower types wrapped.

**Fix.** Keys and the tokens of primitive arrays are checked as other values are.

**Test.** `NothingIsDroppedTest.keysAndPrimitiveArraysAreNarrowedAsOtherValuesAre`.
