# A run of untried effects that all fail holds up the backlog behind it

Open.

**Found by** a model, testing from outside.

**How it showed.** A fenced backlog from the last release began with 3,200 effects that always got 503. The node sent them at two a second,
and would have reached the good ones after 27 minutes. Bad effects that gather in a row during a pause or an outage do the same.

**Cause.** A backlog is sent in order of sequence, with turns only among the keys in memory. While every first attempt fails, the calls so far look just
as they would in an outage, in which two a second is right.

**Tried and failed.** The log now [notes effects that keep failing](bug-failing-effects-throttle-a-new-primary.md), which cures the run that time
leaves at the head of a backlog. It cannot help effects that have had no call, or whose calls an earlier release made.
Nor does it help those that had failed under four times with no `Retry-After`: a restart in the middle of draining 3,600 such documents still stalled.
Noting each first failure would cover those, but would log every call in flight again at the start of each outage.
That and two more cures were considered and not built. Counting no inherited effect's failure would send a whole backlog to a service that is overloaded.
Calls spread over the backlog could tell the two cases apart, so a fix is possible, but the inherited effects are known only by one cursor.

**Test.** `FailingBacklogTest.goodEffectsPassARunOfBadOnesThatHaveHadNoCall` and `BehindABacklogTest.soItDoesBehindEffectsThatAlwaysFail`, both expected to fail.
