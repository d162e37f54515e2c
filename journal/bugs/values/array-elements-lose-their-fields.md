# An array's elements lost their fields

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** A reply that was an array of a sealed interface came out as `[{},{}]`. In an effect's body or a record, an array's element of a
subclass lost that class's fields. A list was written whole.

**Cause.** The writer was made for the value's class. For an array, Jackson then writes each element as the declared component type.

**Fix.** The writer names no type, so each element is written as its own class.

**Cost.** None. Such an array now has the same JSON as a list.

**Test.** `RecordsReadBackTest.anArraysElementsAreWrittenAsTheirOwnClasses`.
