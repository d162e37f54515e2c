# Annotations excused changes that they did not ask for

Status: obsolete since [A closed set of types, and no lossy write](../../decisions/values/closed-set-of-types.md).

**Found by** a model, testing [the reading of annotations](read-back-misses-annotations.md) from outside.

**How it showed.** A null list under `contentNulls`, and a `READ_ONLY` date under a format with no pattern, were confirmed and read back as their fields' defaults.

**Cause.** A rule for null elements excused a null field, and such a format excused any change of a local time.

**Fix.** Only `nulls` excuses a null field. Such a format may drop only a fraction of a second.

**Cost.** A null element that `contentNulls` replaces is refused.

**Test.** `AccessorsTest.anAnnotationExcusesNoChangeThatItDoesNotAskFor`.
