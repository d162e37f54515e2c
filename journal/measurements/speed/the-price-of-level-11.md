# What the fixes up to level 11 cost the headline

Status: latest.

**Method.** As [for level 9](the-price-of-level-9.md): two comparisons, each of three runs in turn with e93facdb. Every audit was clean.

| | e93facdb | 93966017 | e93facdb | 518ce20c |
|---|---|---|---|---|
| CPU an order, µs | 228, 214, 209 | 224, 217, 210 | 227, 212, 252 | 247, 212, 230 |
| Refused | 0, 0, 0 | 0.2%, 3.3%, 0 | 0, 0, 11.5% | 1.0%, 6.3%, 2.2% |
| p99 wait, ms | 222, 80, 137 | 224, 1,241, 104 | 134, 139, 1,422 | 1,396, 1,334, 1,295 |
| Longest wait, ms | 2,196, 241, 235 | 1,612, 2,613, 176 | 418, 277, 4,321 | 4,977, 4,338, 3,187 |
| Hand-overs | 0, 0, 0 | 0, 0, 0 | 0, 0, 15 | 0, 2, 0 |
| Cores' seconds that the host withheld | 154, 23, 15 | 91, 12, 13 | 64, 26, 7 | 94, 1, 13 |

**Result.** The median CPU is 1.02 and 1.01 times that of e93facdb, which is less than runs differ by. No run of either build held the headline's targets.

**The tail is probably worse.** Five of the six new runs refused orders, three of them on a calm host, and one of e93facdb's six did. [The last comparison](the-price-of-level-10.md) had it the other way round, at one against two, and the worst run here was e93facdb's. The stalls were not traced, so no commit is known to cause them, and no cheaper form of any fix was sought. They belong to the [unexplained ones](../../../docs/known-issues.md).

**Not priced.** The headline has no archive, chosen keys, timers, messages or declared rates.
