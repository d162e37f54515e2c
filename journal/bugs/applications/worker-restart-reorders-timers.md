# A worker's restart reordered a key's timers

Status: fixed.

**Found by.** A model, testing real processes from outside.

**How it showed.** A worker was down for 4 s while `open` fell due. `close`, due 5 s later, ran first on 20 of 20 keys. A full backlog and clocks that disagree did the same, for jars too.

**Cause.** "Not now" was handled as a failure. The timer moved to the queue of stuck ones with a backoff, and its key's next timer overtook it.

**Fix.** Such a timer is [deferred in its place](../../decisions/applications/deferring-timers.md), and holds back its own key's later timers.

**Test.** `DeferredTimersTest`, with 700 keys, a fail-over, and random schedules.
