# A forwarding node gave up on a slow query

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** In a sound cluster, a query that computed for 0.8 s of its 1 s got 200 at the primary, and always 503 at any other node. On a busy machine, so did the first command that was forwarded to a restarted node, which [failed tests](../testing/harness-tests-fail-on-a-busy-machine.md).

**Cause.** A forwarder's probes go to the primary's first loop, which was running the handler or loading classes. So the primary passed for dead, and the search ended after 0.7 s.

**Fix.** Heartbeats come from a thread that runs no handler. While the silent primary's last one is under 0.4 s old, the search goes on, for up to 3 s. A node that shares no group with the primary asks it for heartbeats meanwhile. That holds for commands too, and for requests that arrive during the silence.

A node that is cut off hears no heartbeat, and still refuses within a second.

**Cost.** If the primary's heartbeats arrive but its API cannot be reached, a forwarded request gets its 503 after 3 s, and not 0.7 s. The promised second is for a node that cannot reach a majority, which this one can.

**Tried and failed.**

| Design | Why not |
|---|---|
| Wait for 1.5 s while the node's own replica names the primary | A busy peer counts as up for 1.4 s after its last heartbeat, which [delayed refusals](busy-primary-delays-a-refusal.md). |
| The same for 0.9 s | It left out longer runs, commands, and nodes with no replica of the group. |
| Answer probes on a thread that runs no handler | Not built. A connection is accepted, and its TLS begun, on a handler's loop, so a first probe would still wait. |

**Test.** `SlowQueryTest`, and `SharedTroubleScriptsTest.aNodeWithNoReplicaHearsAPrimaryWhoseLoopsStandStillUntilItFreezes`.
