# What the nine rules cost

Status: latest.

Feature level 12 closes the known losses and wrong answers by removing choices. Three of its rules lie on an order's path: [clocks in rounds](../../decisions/effects/fresh-clocks.md), [listed replies](../../decisions/effects/final-only-if-listed.md) and [no guessed values](../../decisions/values/no-guessed-values.md). They were priced together, not one by one.

## Time

The command is that of [the headline](../../../docs/performance.md#the-headline), at 80,000 orders a second for 40 s, on 32 cores. The builds took turns, and every audit was clean. *Withheld* is the cores' seconds that the host took.

| Build | Withheld | Refused | Wait p50 / p99, ms | Dispatch p99, ms | µs an order |
|---|---|---|---|---|---|
| `b3d71c79` | 43 | None | 19 / 62 | 129 | 228 |
| `68f66884`, with every rule but the third | 14 | None | 19 / 57 | 95 | 214 |
| `b3d71c79` | 1 | None | 18 / 53 | 89 | 208 |
| `68f66884` | 1 | None | 19 / 176 | 266 | 207 |
| `b3d71c79` | 3 | None | 21 / 321 | 628 | 226 |
| `68f66884` | 8 | 4.6% | 31 / 1,314 | 11,149 | 253 |
| `b3d71c79` | 1,416 | 40% | 9,069 / 15,884 | 2,574 | 375 |
| `d4996ace` | 976 | 37% | 1,267 / 3,406 | 4,424 | 309 |
| `b3d71c79` | 717 | 26% | 573 / 2,949 | 3,287 | 285 |
| `d4996ace` | 365 | 5.1% | 148 / 2,382 | 1,735 | 276 |
| `b3d71c79` | 1 | None | 18 / 49 | 82 | 208 |
| `d4996ace` | 232 | 21% | 454 / 3,392 | 32,277 | 310 |
| `b3d71c79` | 63 | 3.1% | 24 / 1,239 | 1,222 | 240 |
| `7289f158`, the finished level | 13 | None | 20 / 298 | 423 | 219 |
| `b3d71c79` | 7 | 0.01% | 23 / 304 | 548 | 221 |
| `7289f158` | 223 | 5.4% | 108 / 2,040 | 1,985 | 254 |
| `b3d71c79` | 404 | 20% | 461 / 2,953 | 21,250 | 308 |
| `7289f158` | 492 | 18% | 363 / 2,611 | 2,335 | 285 |

The medians' ratios are 0.95, 1.08 and 1.06, each inside the older build's range. The host decides more than the build: where it withheld under 50 s, an order took 208 to 228 µs before, and 207 to 253 after. No run held the targets.

**A wrong guess.** Two runs of the new builds made calls 11 and 32 s late, and none of the first six old runs did. That looked like calls that starve while they wait for a round. So both builds were overloaded on 16 cores, with 55,000 orders a second for 25 s:

| Build | Settled a second | Dispatch p99, ms |
|---|---|---|
| `b3d71c79` | 27,637; 29,149; 36,989 | 3,412; 3,428; 2,961 |
| `83c5d45c` | 31,223; 37,902; 45,129 | 3,398; 3,324; 3,103 |

They did not differ, and the last run of `b3d71c79` above then made calls 21 s late too. So a collapse can stall dispatch for tens of seconds in either build, and a steady overload does not. That is not traced.

## Size

The estimate was 2,700 lines out and 500 in, for the first seven rules. Product code instead **grew by 3,448 lines**: 8,610 added and 5,162 deleted, imports and comments included.

| Work | Lines, about | Why |
|---|---:|---|
| `once` names in place of chosen keys | -1,280 | As estimated |
| No guessed values | -190 | The refusals need messages |
| Fresh clocks | +350 | Rounds, waiting calls and the roll replace the vouching |
| One log for a history; only successes | +570 | The comparison must be logged, and work after a trim |
| Settings in deployments; starting without a jar | +700 | Agreement on the first settings, secrets, and the upgrade |
| Listed replies, `resolve`, OAuth | +340 | Rules by operation, and longer presets |
| Listings, TLS files, clients, webhooks' routes | +1,000 | Three new mechanisms, which the estimate left out |
| `semel check-upgrade` | +700 | New |
| Held refusals and their bodies | +180 | |
| [The pure call rules](../../decisions/effects/call-rules.md) | +800 | Unused until they replace the old ones |
| Mends after tests from outside and seeds, less the branches for old levels | +280 | |

Only the rule that removed a feature made the product smaller. Each rule that replaced a guess with a fact had to store that fact, carry it through a rolling upgrade, and explain its refusals.

## Did rules breed fewer bugs?

Five models that had written none of it tried the rules on real processes, and found nine wrong answers, double actions or leaks in the new code, besides stalls. Eight are mended, and [one is a limit](../../bugs/values/copy-through-a-map-loses-its-renames.md). No rule had to be undone. [Seeds](../checks/seeds-of-level-12.md) and the work on the call rules found four more that `b3d71c79` has too.

Of 29,847 new seeds on successive commits, 12 failed, and each is settled. Only the last 8,000 ran on the finished code, and they were clean.

The simulator's checks that changed after failing seeds were read by a second model, which accepted them. One is weaker on progress, exactly by the assumption that a wrong clock is a fault. The mends themselves, and the record checker's new rules, have had no second tester.
