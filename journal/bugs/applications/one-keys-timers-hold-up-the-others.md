# One key's timers held up the others

Status: fixed.

**Found by.** A model, reading the code.

**How it showed.** A key with over 512 due timers stopped all of its group's timers while its first waited for the disk, a worker, or the sweep of a purge.

**Cause.** The timers behind it filled the 512 places in memory.

**Fix.** Timers that wait only for their own key take no place, up to 4 MiB in a group. Beyond that a key takes at most half of the places, and its other timers are [deferred](../../decisions/applications/deferring-timers.md). The first fix deferred far sooner, which [was a mistake](other-keys-outage-holds-a-sound-keys-timers.md).

**Test.** `DeferredTimersTest.oneKeysManyTimersHoldUpNoOthersWhileTheyWaitForARead`.
