# What the fixes up to level 10 cost the headline

Status: superseded by [the price of level 11](the-price-of-level-11.md).

**Method.** As [for level 9](the-price-of-level-9.md): three runs in turn with e93facdb. Every audit was clean.

| | e93facdb | c65296cf |
|---|---|---|
| CPU an order, µs | 223, 213, 216 | 214, 208, 256 |
| Refused | 4.7%, 0.6%, 0 | 0, 0, 10.4% |
| p99 wait, ms | 1,337, 932, 235 | 78, 80, 1,716 |
| Longest wait, ms | 3,025, 3,346, 381 | 141, 268, 6,554 |
| Hand-overs | 1, 1, 0 | 0, 0, 0 |
| Cores' seconds that the host withheld | 22, 63, 11 | 18, 2, 136 |

**Result.** The median CPU is 0.99 times that of e93facdb, which is less than runs differ by. No run of either build held the headline's targets. The worst run of all was the new build's, on the most starved host.

**A wrong guess.** The last comparison seemed to show a worse tail, and a wait of 3.3 s that the fixes had caused. Here e93facdb has two such waits. So three runs at this load cannot compare tails.

**Not priced.** The headline has no archive, chosen keys, timers, messages or declared rates. The commits after c65296cf were not timed.
