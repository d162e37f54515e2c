# Trying held retries, held answers and deferred events

Status: latest.

A model that wrote none of these changes tried them on three real nodes, mostly once each, with a heap of 700 MB.

| Tried | Result |
|---|---|
| One clock a day fast from the start, and calls in doubt | All were retried |
| The same, and one right node restarts, or all do | [Two of eight were held, or all](../../bugs/effects/fast-clock-holds-retries-after-a-restart.md) |
| Two machines stand still, and no packet is lost | No call acted twice |
| The same with lost packets, and a network that returns within 0.5 s | [Some runs acted twice](../../bugs/effects/witness-dials-too-late.md) |
| One of three nodes is lost, and an unrouted event comes | [503 for good](../../bugs/applications/lost-node-defers-unrouted-events-for-good.md) |
| 1,500 at-most-once calls of 8 s, with a `concurrency` of 2,000 | 474 at a time, in 34 s. `c083cef6f` took 11 s. Another destination's 50 calls took 0.5 s on both. |
| The same, and the primary is killed | 480 became unknown, with 474 in flight. None acted twice. |
| An upgrade from `b3d71c79` with all nodes stopped, and calls in doubt | All closed once |
| A roll from `c083cef6f` with calls in doubt, setting each new node's clock | All closed once, and the groups stayed whole |

**The limits.** If every machine stands still, the two runs do look alike until the provider is asked. So do a node that is down and one that has a new route behind a cut. A fast clock after one node's restart does not look like a standstill.

**Not tried.** A disk that fills, a loop that hangs as its group moves, five nodes, and many groups with slow calls.
