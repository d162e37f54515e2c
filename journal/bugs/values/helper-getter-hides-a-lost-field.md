# A helper method hid a lost field

Status: obsolete since [A closed set of types, and no lossy write](../../decisions/values/closed-set-of-types.md).

**Found by.** A model, testing from outside.

**How it showed.** A private field with no getter read back as 0 if the class also had `isEmpty()`.

**Cause.** Any unmatched getter was taken to stand for a hidden field, and equal JSON overruled `equals`.

**Fix.** The value and its copy are [compared field by field](equal-json-hid-a-changed-record.md), which also gives the cost.

**Test.** `RecordsReadBackTest.whatEqualJsonWouldHideIsNotWritten`.
