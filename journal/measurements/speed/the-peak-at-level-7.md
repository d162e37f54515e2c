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

## With compiled codecs, the shorter way through TLS, and no moves in shared trouble

The runs were made as above. The newer lab writes less often, which flatters the newer build by an amount that was not measured.

| Build | Cores' seconds withheld | µs an order | Refused | p99 wait, ms | View changes |
|---|---|---|---|---|---|
| `35164017` | 646, 322, 35 | 411, 344, 322 | 47, 28, 12% | 4,244, 2,591, 2,832 | 17, 5, 10 |
| `85a33e72`, in turn with it | 393, 66, 1 | 315, 286, 213 | 24, 9, 0% | 2,593, 2,171, 60 | None |
| `d537c35a`, earlier and on another host | 168, 3, 4 | 292, 232, 244 | 8, 0, 0% | 3,191, 74, 88 | 15, 0, 0 |
| The same with `--archive`, in turn with that | 121, 1, 20 | 302, 237, 309 | 9, 0, 5% | 3,326, 79, 2,734 | 22, 0, 19 |

The host grew calmer with every run of the first two rows, which favoured the newer build. So they show only that the needless hand-overs are gone. The calm runs suggest a tenth less CPU.
We had expected the hand-overs to be what keeps a machine overloaded. It stays so without them, since [late effects are stored at every replica](../../decisions/load/lateness-feeds-overload.md).

Single runs of `a6b67082`, with 183 to 636 cores' seconds withheld, refused 18 to 45%. An order took 319 µs alone, 373 with a message, and 479 with a timer and 10 million waiting. The feed's reader began 22 copies, and never caught up.

Build `29e867e4` then took 224, 201 and 223 µs with no archive, and 217, 223 and 232 with one, in turn. None refused anything, although the host withheld 41, 2 and 71 cores' seconds from the former, and 2, 4 and 19 from the latter.
