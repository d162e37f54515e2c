# After a purge, a list had the name of an expired record

Status: fixed.

**Found by.** A model, reading the code.

**How it showed.** Until a purge was swept, `names` gave every record that the purging run had written, though `get` said that one had expired.

**Cause.** The list came from the purge's row, which has only their names.

**Fix.** Each of those records is looked up.

**Test.** `PurgeTest.aListLeavesOutThePurgingRunsRecordsThatHaveExpired`.
