# An older jar drops unknown fields beside @JsonUnwrapped

Open.

**Found by** a model, while it made [records keep their unknown fields](bug-older-jar-drops-fields.md).

**How it showed.** In a unit test, a record whose class has an unwrapped part was written back without a field that the class lacked.

**Cause.** Jackson offers such a class's spare fields to each unwrapped part, and then discards them without reporting any.

**Fix.** None yet. Add a field to such a class one release before the first that fills it.

**Cost.** None.

**Tried and failed.** Switching off `ignoreUnknown` makes Jackson report the fields of every other class, but not these. Comparing each stored record
with its rewritten form would find them; that was not built.

**Test.** `RollingJarsTest.aClassWithAnUnwrappedPartKeepsUnknownFields`, which is expected to fail.
