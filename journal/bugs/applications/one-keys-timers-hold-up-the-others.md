# One key's timers held up the others

Status: fixed.

**Found by.** A model, reading the code.

**How it showed.** A key with over 512 due timers stopped all of its group's timers while its first waited for the disk, a worker, or the sweep of a purge.

**Cause.** The timers behind it filled the 512 places in memory.

**Fix.** A key takes at most half of them, and its other timers are [deferred](../../decisions/applications/deferring-timers.md). So are those of a key that is being purged. They can then be a second later, and count as stuck meanwhile.

**Test.** `DeferredTimersTest.oneKeysManyTimersHoldUpNoOthersWhileTheyWaitForARead`.
