# What the fixes of level 8 cost the headline

Status: superseded by [the price of level 9](the-price-of-level-9.md).

**Method.** [The headline's command](../../../docs/performance.md#the-headline), in turn with e93facdb, on a fresh 32-core AMD EPYC virtual machine that ran nothing else. There were two comparisons of three runs each. Every audit was clean.

| | e93facdb | a3d53e2e | e93facdb | ada5c2be |
|---|---|---|---|---|
| CPU an order, µs | 219, 220, 213 | 223, 208, 231 | 263, 214, 212 | 223, 216, 210 |
| Refused | 0, 0, 0 | 0, 0, 1.2% | 6.3%, 0, 0 | 5.6%, 0, 0 |
| p99 wait, ms | 65, 113, 91 | 151, 53, 1,317 | 1,501, 53, 252 | 1,332, 114, 173 |
| Cores' seconds that the host withheld | 84, 137, 22 | 118, 8, 58 | 88, 3, 10 | 18, 8, 3 |

**Result.** The median CPU is 1.015 and 1.013 times that of e93facdb, which is less than runs differ by.

Two of six runs refused orders, against one of six. That is too few to show a difference, or to rule one out. The run that refused 5.6% was on a calm host and had 15 hand-overs. Build e93facdb has done the like, which is among [the unexplained stalls](../../bugs/load/unexplained-stalls.md).

**Not priced.** The headline has no archive, chosen keys, timers or messages, so this says nothing of the fixes to those. The commits after ada5c2be were not timed.
