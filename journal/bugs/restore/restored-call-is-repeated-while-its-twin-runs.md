# A restored call was repeated while the old cluster's call still ran

Status: fixed.

**Found by.** A model, testing from outside, on real processes.

**How it showed.** A courier took 50 s to book. After a take-over with `--at`, the same call was emitted anew, and was `unknown` at once. The courier's records showed nothing yet, so the operator repeated it, and it was booked twice.

**Cause.** Only inherited effects waited for earlier calls to end, and only a destination's retired number knew for how long. Twins are emitted under its new number.

**Fix.** The restore gives the new number the longest lease and timeout that it has read. An effect that a restore's doubt covers shows as in flight for that long, and cannot be repeated or resolved.

**Test.** `RepeatedRestoresTest.aTwinCannotBeRepeatedWhileTheOldClustersCallMayRun`.
