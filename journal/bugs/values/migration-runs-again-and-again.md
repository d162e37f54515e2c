# A lazy migration ran at every command

Status: obsolete since [A closed set of types, and no lossy write](../../decisions/values/closed-set-of-types.md).

**Found by.** A model, testing from outside.

**How it showed.** A handler turned 500 points into credit three times, since the old field stayed in the record.

**Cause.** [Unknown fields were kept](older-jar-drops-fields.md) even if the same run had read them through another class.

**Fix.** Such a field is left to its migration, as [this page](kept-field-goes-astray.md) says with the cost.

**Test.** `UnknownFieldsTest.aFieldThatTheRunReadsAsAnotherTypeIsMigratedAndNotKept`.
