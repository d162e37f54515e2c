# A constructor's default undid a renamed field

Status: fixed.

**Found by** a model that tested from outside.

After a rename and a rollback, the older jar found the currency missing, and its constructor gave USD. That replaced the stored EUR.

**Cause.** Only 0, false, an empty value and a declared default were suspected of never having been set. Any value can be a default.

**Fix.** [Two names that differ fail the read](sorted-carrier-undoes-an-older-jars-value.md), whatever their order and values.

**Test.** `NothingIsDroppedTest.twoNamesOfAFieldThatDifferFailTheReadInEitherOrder`.
