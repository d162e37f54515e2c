# A long wait on a full disk kept later records for hours

Status: fixed.

**Found by** a model, reading the code. It came with [the rounding of lifetimes](hand-over-after-an-outage-reorders-expiry.md).

**How it showed.** In a test, a full disk and a stuck effect stopped a group's expiry for five hours. A record of 1 s that was written once there was room again was still there after half an hour. It was not shown on real processes.

**Cause.** New lifetimes start ahead of the clock by up to half the watermark's lag. That lag is about an hour at most, except on a full disk. So a disk that had been full for days could free no new record for a day.

**Fix.** The lag counts as an hour at most, which adds 17 minutes.

**Cost.** A delay of more than an hour leaves one more bucket alive for each 17 minutes.

**Test.** `ExpiryOrderTest.aDelayOfHoursAddsOnlyMinutesToLaterRecords`.
