# A pause of all nodes counted as running time

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** All nodes were stopped with SIGSTOP for 45 s, with a lifetime and a retention of 20 s. A record was gone after 2 s of service, and a repeated
command ran again.

**Cause.** The view survived the pause, and the group clock followed the raw monotonic clock.

**Fix.** A primary reads the clock at every tick, so `GroupClock` counts at most 500 ms of any gap between readings, and nothing while the primary has no
majority. A provider's keys do age in a pause, so their age adds back the time for which the clock stood still in this view.

**Cost.** On a starved machine records outlast their lifetimes by more, and effects' ages read lower.

**Test.** `ExpiryTest.timeInWhichThePrimaryIsPausedOrHasNoMajorityExpiresNothing`.
