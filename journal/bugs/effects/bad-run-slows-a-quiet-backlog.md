# A run of bad effects slowed a quiet backlog

Status: fixed.

Fixed.

**Found by** a model, while it replaced the controllers with [one window](../../decisions/effects/one-window.md). It took this for that design's price, and gave three tests live traffic or more time.
Another model put their first workloads and bounds back.

**How it showed.** The destination had no other traffic. Nothing was lost.

| Backlog | Build f4311948 | With the window alone | Now |
|---|---|---|---|
| 1,800 effects that always fail, 1,000 good ones, 600 bad ones | All in 90 s | None | All |
| 200 good effects, each after 15 bad ones | All in 60 s | Up to 180 s | All |

**Causes.** While no call is answered, bad effects look like an outage, and a node makes two calls a second. A group tried only the two ends of what it had in memory.
And a failed retry raised suspicion only by the share of first attempts that were answered, so the mix took over a minute to be blamed on its effects.

**Fixes.**

- `BacklogSearch` samples the backlog once its head has failed four times in a row, and stays where samples are answered. It picks a sequence, and loads it as for an operator.
  So it needs neither the reads by position nor the third line of permits that [the first trials](untried-failures-hold-up-a-backlog.md) did. By itself it mended the first row, and sent 12 of the second's 200.
- Once the window is below two slots, a failed retry that shows no limit counts at least half. A flood has a large window, so it cannot raise that false suspicion.
  While effects are suspected, an answer earns four slots, up to 256. These two were measured only together.

**Cost.** A service with a tiny limit that refuses with a bare 503 gets more calls. One that says 429 or `Retry-After` does not. These are calls in limits, from five nodes in `ModelCluster`, with quick replies:

| Limit a second | 1 | 5 | 20 | 50 | 200 |
|---|---|---|---|---|---|
| Before | 12.9 | 4.2 | 1.98 | 1.58 | 1.42 |
| Now | 19.5 | 6.0 | 2.05 | 1.61 | 1.42 |

With replies of a second, no figure rose by more than 3%.

**Tests.** `FailingBacklogTest.goodEffectsAreFoundBetweenTwoRunsOfBadOnes` and `aBacklogDrainsThoughBadEffectsAreSpreadAllOverIt`, and `BehindABacklogTest.aBacklogDrainsBehindEffectsThatAlwaysFail`.
