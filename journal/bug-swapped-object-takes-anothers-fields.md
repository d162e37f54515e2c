# An object that replaces another takes its unknown fields

**Found by.** A model, reading the code.

**How it showed.** Open. An older jar runs `previous = current; current = next` on a record that a newer jar wrote. The fields
that it does not know stay under their old names, and so pass to other objects.

**Cause.** An object that replaces another in a field cannot be told from that one, edited.

**Tried and failed.** No fix has been tried yet.

**Test.** `RollingJarsTest.anObjectThatReplacesAnotherInAFieldTakesNoneOfItsFields` is expected to fail.
