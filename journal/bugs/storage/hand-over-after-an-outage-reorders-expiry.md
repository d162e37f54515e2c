# A change of primary soon after an outage reordered expiry

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** After a call had failed for 68 s and expiry had caught up, a key got one record, the primary was stopped, and the key got another. The first outlasted the second by up to 10 s.

**Cause.** A delay widened the buckets, and [they narrowed only as they filled](../testing/old-order-outlives-its-progress.md). Only the primary's memory held their widths, so the next one used narrow buckets at once.

**Fix.** A bucket's width depends on the lifetime alone. Once expiry lags by 16 s, new lifetimes are instead counted from a second that lies ahead by a quarter to a half of the lag. That one number never falls, and is logged
in the row of held keys before it is used.

**Cost.** That row is written up to four times each time that the lag doubles, though not on a full disk. Records of all lifetimes, and not only short ones, may stay longer by half the lag.

**Test.** `ExpiryOrderTest.norDoesAChangeOfPrimarySoonAfterADelay`, and the seeded model in that class.
