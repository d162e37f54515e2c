# A bean's idle field made an old name required

Status: fixed.

**Found by** a model that tested from outside.

A bean had a setter for a field's old name, or a creator with a default, and an unrelated field that is null at first. Whole inputs were refused. No release had this. Such a setter or creator also switched off the checks of other fields and of elements.

**Cause.** Any null field was taken as the target of any property that has no field of its own name.

**Fix.** Only a creator's parameter is judged so, and only by final fields, which nothing else can fill. A setter is never required, and changes no other check. An array that the input omits is not searched for nulls, since its initialiser may hold them.

**Tests.** In `CarriedValuesTest`: `aFieldThatNoInputFillsMakesNoOtherRequired` and `aBeanNeedsItsFieldsAndElementsHoweverTheyAreSet`.
