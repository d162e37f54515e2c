# A sorted record read back in another order

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** A set with a comparator lost it, so that the lowest bid won.

**Cause.** The `equals` of sets and maps ignores order.

**Fix.** The value and its copy are [compared field by field](equal-json-hid-a-changed-record.md), which also gives the cost.

**Test.** `RecordsReadBackTest.whatEqualJsonWouldHideIsNotWritten`.
