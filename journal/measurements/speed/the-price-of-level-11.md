# What the fixes up to level 11 cost the headline

Status: latest.

**Method.** As [for level 9](the-price-of-level-9.md): three runs in turn with e93facdb. Every audit was clean, and no view changed.

| | e93facdb | 93966017 |
|---|---|---|
| CPU an order, µs | 228, 214, 209 | 224, 217, 210 |
| Refused | 0, 0, 0 | 0.2%, 3.3%, 0 |
| p99 wait, ms | 222, 80, 137 | 224, 1,241, 104 |
| Longest wait, ms | 2,196, 241, 235 | 1,612, 2,613, 176 |
| Cores' seconds that the host withheld | 154, 23, 15 | 91, 12, 13 |

**Result.** The median CPU is 1.02 times that of e93facdb, which is less than runs differ by. No run of either build held the headline's targets.

**The tail may be worse.** One run of the new build stalled for over a second on a calm host, and none of e93facdb did. But e93facdb had two such runs [in the last comparison](the-price-of-level-10.md). The stall was not traced, and belongs to the [unexplained ones](../../../docs/known-issues.md).

**Not priced.** The headline has no archive, chosen keys, timers, messages or declared rates.
