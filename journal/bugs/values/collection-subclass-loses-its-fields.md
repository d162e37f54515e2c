# A collection's own fields were lost

Status: obsolete since [A closed set of types, and no lossy write](../../decisions/values/closed-set-of-types.md).

**Found by.** A model, testing from outside.

**How it showed.** A subclass of `ArrayList` with a coupon was confirmed, and the coupon read back as null.

**Cause.** Only a collection's elements were checked.

**Fix.** The value and its copy are [compared field by field](equal-json-hid-a-changed-record.md), which also gives the cost.

**Test.** `RecordsReadBackTest.whatEqualJsonWouldHideIsNotWritten`.
