# A busy primary delayed a refusal

Status: fixed.

**Found by** a model, testing [the wait for slow queries](forwarder-gives-up-on-a-slow-query.md) from outside.

**How it showed.** A node was cut off from a primary that was short of processor time. It refused a query after 1.25 s, and not within a second.

**Cause.** It waited until its failure detector called the primary down, which takes up to 1.4 s for a busy peer.

**Fix.** The wait goes by the age of the last heartbeat, whatever the detector says. A fixed end at 0.9 s came first, and refused slower queries.

**Test.** `SlowQueryTest.butItIsRefusedWithinASecondOnceTheyStopThoughTheReplicaStillNamesIt`.
