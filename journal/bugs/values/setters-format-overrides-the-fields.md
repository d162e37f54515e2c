# A setter's format overrode the field's

Status: obsolete since [A closed set of types, and no lossy write](../../decisions/values/closed-set-of-types.md).

**Found by** a model, testing the read-back's fixes from outside. No release has it.

**How it showed.** A field had the pattern `HH:mm`, and its setter `HH:mm[:ss]`. Every `put` of a time with seconds got 500.

**Cause.** The read-back took the setter's annotation before the field's, and Jackson writes with the field's.

**Fix.** It takes the getter's, the field's and then the setter's.

**Cost.** None.

**Test.** `AccessorsTest.aFieldsPatternComesBeforeItsSetters`.
