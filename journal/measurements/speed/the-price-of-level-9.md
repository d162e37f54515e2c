# What the fixes up to level 9 cost the headline

Status: latest.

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

**The tail is worse in all three runs.** The first had a starved host. The wait of 3.3 s came on a calm one, with no change of view, and is untraced. It may be one of [the unexplained stalls](../../bugs/load/unexplained-stalls.md). Two fixes could also turn a refusal into a wait, and neither has been ruled out: a forwarder now waits up to 3 s for a busy primary, and commands and queries share a full queue.

**Not priced.** The headline has no archive, chosen keys, timers or messages. So it misses one more `stat` or `HEAD` for each archived segment, the longer life of chosen keys' rows, and a take-over's fuller trial. The commits after 99d89dcf were not timed.
