# A waiting timer's command runs at every tick

Status: open.

**Found by** a model that tested from outside.

**How it showed.** A timer that waited for a backlog quota had its command run at every tick, and not once a second. None of those runs committed.

**Cause.** The rest between [sweeps](../../decisions/applications/deferring-timers.md) counted from the last tick that saw one under way. A short sweep ends before any tick sees it.

**Tried and undone.** Counting the start of a sweep as such a tick. Timers that wait for a small backlog quota then fire only one quota's worth a second, which is worse than the wasted runs.

**Test.** `DeferredTimersTest.oneIsRunAgainOnceASecond`. It is expected to fail.
