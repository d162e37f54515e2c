# A node that does not declare a destination passes for one that reaches it

Open.

**Found by** a model, testing from outside.

**How it shows.** A service is down, and its destination is added to or removed from the cluster file in a rolling restart. The nodes that declare it give every group to those that do not,
and are not ready until all have the same file. No data is at risk.

**Cause.** A heartbeat names only what its node cannot reach, and `HealthMonitor` takes a peer to reach all else.

**Not tried.** Heartbeats would have to name what a node declares, with a rule for releases that do not. It was found too late to test such a change.

**Test.** `ReachScriptsTest.norDoesANodeThatNoLongerDeclaresItDrawEveryGroup`, which is expected to fail.
