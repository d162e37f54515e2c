# An older class's getter overwrote a newer field

Status: fixed.

**Found by** a model that read the manual's warnings as bugs, in the test kit.

A newer jar stored a `total` of 119. The older class had `getTotal()`, and its `put` silently stored 100.

**Cause.** `put` stored what getters gave, so a reader had to pass over a field with a getter's name. It could not tell that from a newer jar's field.

**Fix.** `put` stores no getter, and notes so by one space after the JSON. In such a record a getter's name is undeclared, so the older class's `put` throws. A getter with `@JsonIgnore`, and a bean's getter, dropped the field in the same way, and are covered. See [Refuse a value that needs a guess](../../decisions/values/no-guessed-values.md).

**What cannot be fixed.** A record without the note may have its `total` from a getter or from a field, with the same bytes. It reads as it did.

**Tests.** `NothingIsDroppedTest.aGetterIsNotStoredAndDeclaresNoField`, and `AlternatingJarsTest`.
