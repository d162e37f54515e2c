# A quota held the timer that would have cancelled

Status: fixed.

**Found by.** A model, testing real processes from outside.

**How it showed.** A courier was over its backlog quota. Each order had a timer whose command only declared the courier, and a later one that cancels the booking. Neither fired, and 2 of 5 bookings went out after the outage.

**Cause.** [The fix of a key's order](worker-restart-reorders-timers.md) made a timer that waits hold back its key's later ones. It kept the check of the quota before the run, guessing that a command which declares a destination will call it.

**Fix.** A timer is judged after its run. It waits for the quota only if it emits a call, or a message with an outcome handler. A worker's run is judged by the destinations in its own answer, as before.

If the earlier timer really calls, the cancelling one still waits behind it. That is meant: firing the first would break the quota, and firing the second would break the key's order. A call's deadline cancels regardless.

**Test.** `DeferredTimersTest.aFullBacklogHoldsBackOnlyTimersThatEmitAndThoseBehindThem`.
