# A restart in an outage ended the slow-down

Status: obsolete since [One window in place of the controllers of rates](../../decisions/effects/one-window.md).

**Found by** a model, testing from outside.

**How it showed.** A provider answered 503 to everything, and 400 effects that had each had a call waited. Three nodes made 6 calls a second, and after a rolling restart 46 to 150.

**Cause.** Since [inherited effects count as retries](failing-effects-throttle-a-new-primary.md), a node with no untried effect saw no failure that lowered its rate.

**Fix.** If 30 retries fail within 5 s, and no call has succeeded since the node started or was last idle for 2 s, the node slows as in any outage. Each success raises the rate again.

**Cost.** To a node that has just taken them over, dozens of effects that always fail pass for an outage until some call succeeds. Its next burst of calls then ramps up for a few seconds. A node with fewer failing
retries than that is not slowed, and makes up to six calls a second.

**Tried and failed.** Slowing after any 5 s without a success [starved effects that no longer failed](failing-retries-pass-for-an-outage.md).

**Test.** `FailingBacklogTest.itSlowsAllTheSameIfNoCallSucceeds`.
