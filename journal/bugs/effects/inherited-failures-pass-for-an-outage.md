# Inherited effects that always fail pass for an outage

Status: fixed.

Fixed by [one window](../../decisions/effects/one-window.md).

**Found by** a model, reading the code.

**How it showed.** A healthy provider always answered 500 to 400 effects. After a rolling restart with no other traffic, their primary made two calls a second. In a test, one such effect that
had begun to succeed waited its turn among 600. A primary that is frozen for 2.5 s does the same. Nothing is lost, but a keyed effect whose key runs out meanwhile becomes unknown.

**Cause.** A node that has seen no success since it started, or last made no call for 2 s, [takes 30 failed retries in 5 s for an outage](restart-in-an-outage-ends-the-slow-down.md).
Its calls cannot tell the two cases apart, since every one fails in both, and a service that is down is promised two calls a second. Any success ends it, and new effects do not wait.
Their first retries [pass effects that have failed four times](first-retry-waits-behind-stuck-effects.md), but [not those that have failed less often](first-retry-waits-behind-a-bad-batch.md).

**Tried and failed.** Without that rule a restart in an outage [sent up to 25 times the promised rate](restart-in-an-outage-ends-the-slow-down.md). What is left is to log that an effect failed while others
succeeded. That changes a format, and would not see an outage that began later, so it was not tried.

**Fix.** The reply tells the cases apart. An effect that keeps failing costs no slot if the service itself answers, with a status below 502. The price: a service that answers only 500 or 429 gets up to 128 such retries a second from a new primary, until other effects fail too.

**Test.** `FailingBacklogTest.aNodeThatInheritsThemSoonFindsTheFewThatNoLongerFail` and `aResumedNodeSoonFindsTheFewThatNoLongerFail`.
