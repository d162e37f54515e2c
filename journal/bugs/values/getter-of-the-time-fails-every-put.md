# A getter of the time failed every `put`

Status: obsolete since [A closed set of types, and no lossy write](../../decisions/values/closed-set-of-types.md).

**Found by.** A model, testing from outside.

**How it showed.** A class with `getAge()` and no `equals` could no longer be stored.

**Cause.** The check of each write compared fields that are written and never read.

**Fix.** The value and its copy are [compared field by field](equal-json-hid-a-changed-record.md), which also gives the cost.

**Test.** `RecordsReadBackTest.aHelperMethodMayGiveAnotherValueEachTime`.
