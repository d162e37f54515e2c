# A waiting timer's command ran at every tick

Status: fixed.

**Found by** a model that tested from outside.

**How it showed.** A timer that waited for a backlog quota had its command run at every tick, and not once a second. None of those runs committed.

**Cause.** The rest between [sweeps](../../decisions/applications/deferring-timers.md) counted from the last tick that saw one under way. A short sweep ends before any tick sees it.

**Fix.** The start of a sweep counts as such a tick.

**Cost.** A timer now fires up to a second after its cause has gone, as those of longer sweeps always did.

**Test.** `DeferredTimersTest.oneIsRunAgainOnceASecond`.
