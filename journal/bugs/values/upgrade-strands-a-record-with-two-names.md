# An upgrade stranded a record with two names for a field

Status: obsolete since [Refuse a value that needs a guess](../../decisions/values/no-guessed-values.md).

**Found by** a model that tested from outside.

An older jar had changed a renamed field under a released build, and the record read rightly. After the upgrade `get` threw. No release had this.

**Cause.** Any two names that differed failed the read.

**Fix.** That is undone, and the first name holds again. [One of its three bugs](field-after-others-loses-its-update.md) has another fix. [A constructor's default](constructors-default-undoes-a-renamed-field.md) and [a sorted map](sorted-carrier-undoes-an-older-jars-value.md) are open.

**Test.** `StoredJsonTest.aRecordThatTwoJarsWroteUnderTwoNamesHasTheValueThatWasSet`.
