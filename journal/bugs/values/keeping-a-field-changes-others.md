# Keeping an unknown field changed the known ones

Status: obsolete since [A closed set of types, and no lossy write](../../decisions/values/closed-set-of-types.md).

**Found by** a model, reading the code.

**How it showed.** Once a run had read an unknown field, it stored `-0.0` as `0.0`, and `1.2345678E7` as a whole number. A class with a field named like its type ID lost that ID, and the record could not be read again.

**Cause.** The value was checked, and then parsed into a tree, completed and written anew.

**Fix.** The fields are inserted into the bytes that the classes wrote.

**Cost.** None. A `Map` or an `Object` still reads `-0.0` as the `BigDecimal` zero, which has no sign.

**Test.** `PartlyKnownRecordsTest.keepingAFieldChangesNothingThatTheClassesWrite` and `OlderJarModelTest`.
