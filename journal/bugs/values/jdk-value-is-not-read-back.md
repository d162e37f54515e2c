# A value of the JDK's was not read back

Status: obsolete since [A closed set of types, and no lossy write](../../decisions/values/closed-set-of-types.md).

**Found by.** A model, testing from outside.

**How it showed.** A `BitSet` was confirmed and read back empty, and a `Timestamp` lost its microseconds.

**Cause.** The check of each write read the JDK's values back only as `Object`.

**Fix.** The value and its copy are [compared field by field](equal-json-hid-a-changed-record.md), which also gives the cost.

**Test.** `RecordsReadBackTest.whatEqualJsonWouldHideIsNotWritten`.
