# A null element of a bean's list was taken

Status: fixed.

**Found by** a model that tested from outside.

`["tea", null]` reached a handler in a bean's `List<String>`. A record gets 400.

**Cause.** The rule for elements was applied only to records' components.

**Fix.** The check of a bean's fields also looks at their elements. Inputs that are stored already are not checked, so no timer is stranded.

**Test.** `CarriedValuesTest.aBeanNeedsItsFieldsAndElementsHoweverTheyAreSet`.
