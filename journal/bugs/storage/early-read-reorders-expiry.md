# A record that was read within its lifetime outlasted a later one

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** While a slow call delayed expiry, a command read an overdue record and one that was not yet due, and emitted an effect. The second of these then outlasted a later record of its key by 15 s.

**Cause.** [The fix that ordered expiry](../testing/old-order-outlives-its-progress.md) moved all that such a command read into the bucket for a lifetime of zero. A delay made that bucket wide, so it lay past the buckets of unread records.

**Fix.** The command moves only what the watermark may pass with no regard for its effect: the records up to the present round's goal. They go into the very next bucket, as the round's own copies do. Later rounds wait for the effect.
A round also copies nothing until the clock has reached that bucket, so a new primary cannot stop between two records of which only one was copied.

**Cost.** Below feature level 4 the next primary may have no rounds, so records move to the second after their command. In a long delay that can make a bucket for each second with such a read.

**Test.** `ExpiryOrderTest.readingOneWithinItsLifetimeBesideAnOverdueRecordChangesNothing`, and the seeded model in that class.
