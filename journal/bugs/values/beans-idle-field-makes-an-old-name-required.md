# A bean's idle field made an old name required

Status: obsolete since [Refuse a value that needs a guess](../../decisions/values/no-guessed-values.md).

**Found by** a model that tested from outside.

A bean had a setter for a field's old name, or a creator with a default, and an unrelated field that is null at first. Whole inputs were refused. No release had this. Such a setter or creator also switched off the checks of other fields and of elements.

**Cause.** Any null field was taken as the target of any property that has no field of its own name.

**Fix.** That check is gone, which leaves [a field that a creator renames](creators-missing-field-runs-as-null.md) unchecked.

**What failed.** Judging only a creator's parameters, and only by final fields, still [refused valid inputs](bean-refuses-inputs-that-the-manual-allows.md).

**Test.** `BeanInputsTest.aFieldThatNoInputFillsMakesNoOtherRequired`.
