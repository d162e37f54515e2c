# What the peak costs at level 7, and what limits the held rate

Status: latest.

## The figures

These are runs of the headline set-up, in turn on one 32-core machine, for 40 s after the warm-up and not preloaded. Every audit was clean. The newer load [sends less often](../../decisions/network/calls-on-a-beat.md), which spares the nodes about 3 µs.

| Offered | Build | Cores' seconds withheld by the host | µs an order | Refused | p99 wait, ms | View changes |
|---|---|---|---|---|---|---|
| 80,000 | `8ebad482` | 92, 15, 40 | 273, 255, 249 | 6.6, 0.1, 0.1% | 2,048, 752, 463 | 0, 1, 1 |
| 80,000 | `497a8d0f` | 56, 137, 1 | 266, 299, 218 | 3.5, 8.8, 0% | 2,646, 3,133, 58 | 12, 19, 0 |
| 45,000 | `8ebad482` | 85, 2, 1 | 300, 255, 274 | None | 26, 25, 32 | 1, 0, 0 |
| 45,000 | `83d33b09` | 6, 1, 1 | 260, 242, 240 | None | 28, 25, 26 | None |

On a calm host an order is 5 to 12% cheaper. At the peak these runs show no gain, since the host decided each of them.
**Under a starved host the new build may be worse:** it changed views 12 and 19 times where the old one hardly did, and its collector took 15 and 24 µs against 8 to 11. That was not traced.

## The held rate seems to be a matter of pace

At 45,000 a second half of the machine is idle, and the median wait is still 15 ms. A busy loop sleeps for up to 2 ms between turns and seals every 5, and a node keeps to few loops until they are 75% busy.
Those rules spend nearly all of the 25 ms to save CPU, so a cheaper order did not raise the held rate.

We tried turns of 1 ms, with a seal in every turn until a loop is 70% busy, at 60,000 a second. The host withheld 119 to 1,569 cores' seconds in those six runs, and none held, so they show nothing. The pace stays as it was.

## What to try next

1. That comparison again, on a calm host. Better still, let the pace follow the node's idle cores instead of the loop's own load.
2. Find out why a starved machine now moves groups, which cannot help when all nodes share it.
