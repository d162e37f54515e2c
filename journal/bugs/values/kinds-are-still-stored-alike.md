# Two kinds were still stored alike

Status: obsolete since [A closed set of types, and no lossy write](../../decisions/values/closed-set-of-types.md).

**Found by.** A model, testing from outside.

**How it showed.** A credit and a debit in nested lists were stored alike, and a subclass read back as its parent.

**Cause.** Kinds were noted for each collection by itself, and equal JSON passed for an equal value.

**Fix.** The value and its copy are [compared field by field](equal-json-hid-a-changed-record.md), which also gives the cost.

**Test.** `RecordsReadBackTest.whatEqualJsonWouldHideIsNotWritten`.
