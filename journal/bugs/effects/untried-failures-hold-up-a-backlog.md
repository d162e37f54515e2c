# A run of untried effects that all fail held up the backlog behind it

Status: obsolete since [One window in place of the controllers of rates](../../decisions/effects/one-window.md).

**Found by** a model, testing from outside.

**How it showed.** A fenced backlog from the last release began with 3,200 effects that always got 503. The node sent them at two a second,
and would have reached the good ones after 27 minutes. A backlog in which every other effect was bad crawled in the same way.

**Cause.** A backlog was sent only from its head, where a run of bad effects looks just like an outage. And a quarter of first attempts failing
always passed for a limit, however low the rate had fallen.

**Fix.** `BacklogTrials` gives every other call of a failing backlog to an effect from further down, in memory or on disk, and stays where those succeed.
`RetryRecord` uses retries as the control: at a limit they succeed as often as other calls, and for bad effects never. While they only fail
beside successes, a backlog's failures do not lower the rate. A group whose trials fail waits in a third line for permits.

**Cost.** Bad effects get their first calls, and so their retries, much sooner. A service that goes down while the node blames effects may get a backlog's calls at the same rate for 5 s more.
A few good effects in the middle of very many bad ones may still be missed by the trials, and then wait their turn: no call so far tells that from an outage.

**Tried and failed.** Without the third line, one group's successes were too rare among twelve failing groups to raise the rate: 41 of 400 went in two minutes.
Moving a group with a good trial to the line of new effects left its last 21 behind, once its head had passed the bad run.
Blaming effects for only 1 s after a success stranded 8 of 600 on real processes, and nearly all where one effect in 16 was good.

**Test.** `FailingBacklogTest`, `BehindABacklogTest.soItDoesBehindEffectsThatAlwaysFail` and `HoldUpTest.groupsWithOnlyBadEffectsHoldUpNoOtherGroupsBacklog`.
`AdaptiveRateTest.aBacklogsFailuresAtALimitAreNotBlamedOnItsEffects` guards the other side.
