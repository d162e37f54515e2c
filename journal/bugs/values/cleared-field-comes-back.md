# A renamed field that an older jar had cleared came back

Status: fixed.

**Found by** a model that read the manual's warnings as bugs, in the test kit.

After a rollback, the older jar set a renamed field to null. The newer jar then read the value from before.

**Cause.** Only a class with `@JsonAnySetter` noted its renames. Without the note, the older jar found the field missing and carried the new name, so the record had both. A null under one name must count as never set, since that is what the older jar writes when it changes nothing.

**Fix.** Every class notes its renames, and every class reads them, so the record has one name. See [Refuse a value that needs a guess](../../decisions/values/no-guessed-values.md).

**What cannot be fixed.** In a record without the note, a null that was passed on and one that was set have the same bytes. It reads as it did.

**Tests.** `NothingIsDroppedTest.aClassThatCarriesNothingNotesItsRenamesToo`, and `AlternatingJarsTest`.
