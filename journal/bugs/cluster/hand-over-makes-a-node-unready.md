# A hand-over made a node unready for a moment

Status: fixed.

**Found by** a model, running the tests on a busy machine.

**How it showed.** `RestartTest` got 503 from `/readyz` just after the cluster's status was ready. Polling three new nodes beside six busy processes on two cores showed it again in one start of the first five: 0.8 s after the cluster was ready, a node said for 100 ms that "its replica of group 4 is view-change".

**Cause.** On busy cores the founders get uneven shares, and 5 s later one hands a group over to spread the load. A replica's status is published every 100 ms, and can catch that view change. `semel status` reads again when it sees such a moment, but `/readyz` did not.

**Fix.** `/readyz` also reads again, for up to a second, while a replica is changing its view. One that is stuck still gives 503. `RestartTest` is unchanged.

**Test.** `ClusterStatusTest.aProbeOutlastsAHandOverButNotAViewChangeThatIsStuck`.
