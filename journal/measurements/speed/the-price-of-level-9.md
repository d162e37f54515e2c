# What the fixes up to level 9 cost the headline

Status: superseded by [the price of level 10](the-price-of-level-10.md).

**Method.** [The headline's command](../../../docs/performance.md#the-headline), three runs in turn with e93facdb, on a fresh 32-core AMD EPYC virtual machine that ran nothing else. Every audit was clean.

| | e93facdb | 99d89dcf |
|---|---|---|
| CPU an order, µs | 227, 230, 222 | 243, 219, 224 |
| Refused | 0, 0, 0 | 0, 0.014%, 0 |
| p99 wait, ms | 61, 65, 60 | 159, 80, 69 |
| Longest wait, ms | 253, 211, 152 | 2,312, 3,324, 306 |
| Hand-overs | 0, 0, 0 | 1, 0, 1 |
| Cores' seconds that the host withheld | 10, 23, 7 | 135, 5, 9 |

**Result.** The median CPU is 0.99 times that of e93facdb, which is less than runs differ by.

**The tail is worse in all three runs.** The first had a starved host. The wait of 3.3 s came on a calm one, with no change of view, and is untraced. It may be one of [the unexplained stalls](../../bugs/load/unexplained-stalls.md). Two fixes that could turn a refusal into a wait were suspected, and neither can have begun it.

| Fix | Why not |
|---|---|
| A forwarder waits up to 3 s for a busy primary | The headline's client goes straight to primaries, and a node forwards none of its requests. A hand-over ends that wait at once (`SlowQueryTest`). With every request sent to a random node, six hand-overs on four cores gave no wait over 1.6 s. |
| Commands and queries share a full queue | It acts only once 8,192 requests wait in one group, which is over two seconds of the busiest group's load. It can then change who is refused. |

That run was also the only one that refused orders. Before its deadline, the client gives up only when a call keeps getting 429 and its budget for retries is spent, or when too many calls are open. So the 3.3 s was probably a sum of pauses between retries, and not a silence. What the node was short of is not known, since its logs were not kept. Nothing explains the worse p99.

**Not priced.** The headline has no archive, chosen keys, timers or messages. So it misses one more `stat` or `HEAD` for each archived segment, the longer life of chosen keys' rows, and a take-over's fuller trial. The commits after 99d89dcf were not timed.
