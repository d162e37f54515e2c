# An older jar dropped unknown fields beside @JsonUnwrapped

Status: obsolete since [A closed set of types, and no lossy write](../../decisions/values/closed-set-of-types.md).

**Found by** a model, while it made [records keep their unknown fields](older-jar-drops-fields.md).

**How it showed.** In a unit test, a record whose class has an unwrapped part was written back without a field that the class lacked.

**Cause.** Jackson offers such a class's spare fields to each unwrapped part, and then discards them without reporting any.

**Fix.** Each part reports the fields that it lacks. Those that every part lacks are the owner's unknown fields.

**Cost.** Such a field stays with the owner, also if the part that a newer jar gave it to is replaced.

**Tried and failed.** Switching off `ignoreUnknown` makes Jackson report the fields of every other class, but not these. Comparing the stored record with its
rewritten form was ruled out: it takes an alias for an unknown field.

**Test.** `UnknownFieldsTest.aClassWithAnUnwrappedPartKeepsUnknownFields` and `PartlyKnownRecordsTest.aFieldBesideUnwrappedPartsIsUnknownOnlyIfAllOfThemLackIt`.
