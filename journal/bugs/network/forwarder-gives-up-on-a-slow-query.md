# A forwarding node gave up on a slow query

Status: open.

Open, for a run of over 0.9 s, and for a node that holds no replica of the group.

**Found by** a model, testing from outside.

**How it showed.** In a sound cluster, a query that computed for 0.8 s of its 1 s got 200 at the primary, and always 503 at any other node.

**Cause.** A forwarder's probes go to the primary's first loop, which was waiting for the handler. So the primary passed for dead, and the search ended after 0.7 s.

**Fix.** A member goes on waiting for a query's answer, for up to 0.9 s, while its own replica names that node as the primary. It does so only while heartbeats arrive,
so a node that is cut off refuses within a second. A command still gets 503, since its repeat finds the stored answer.

**Cost.** If the primary's heartbeats arrive but its API is silent, a forwarded query gets its 503 after 0.9 s, and not 0.7 s.

**Tried and failed.** A wait of 1.5 s covered every run, but [delayed refusals](busy-primary-delays-a-refusal.md).

**Why there is no fix for the rest.** A node with no replica has no word of the primary but the probes. To it, a run of 1 s looks like a split, in which it must refuse within a second.

Two more designs were weighed, and neither was built.

| Design | Why not |
|---|---|
| Answer probes on a thread that runs no handler | A connection is accepted, and its TLS begun, on a handler's loop, so a first probe would still wait. Moving that to one thread would queue every client's handshake at a fail-over. |
| Wait past 0.9 s while the last heartbeat is fresh | If only the HTTP port is cut off, heartbeats go on, and the refusal would come after the promised second. |

**Test.** `SlowQueryTest`, whose `aNodeWithNoReplicaOfTheGroupAwaitsItToo` and `aRunOfNearlyASecondIsAwaitedToo` are expected to fail.
