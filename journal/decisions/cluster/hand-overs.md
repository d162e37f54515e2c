# Hand-overs that customers do not notice

Status: partly replaced by [One probe, and no estimate of capacity](one-probe.md).

The balancer described here has been [replaced](balance-by-loop-time.md).

`rolling-restart` allows a wait of 150 ms and had 224. `grow` allows 50 ms at p99 and had 224 too. Up to [the second round](#the-second-round),
figures are from single runs on one of two 32-core machines, the second of them slower, with nothing else running.

## A node's first primary

Between warm nodes a hand-over took 30 to 50 ms. Every long wait was at the first group that a restarted node led. A log
of class loading showed 400 classes in those 160 ms: a backup never runs the engine, a handler or the JSON binding.

| Option | Result |
|---|---|
| **Rehearse at start: a made-up group in memory, 20 orders and a take-over** | 78 to 182 ms on the first machine, 167 to 254 on the second |
| Rehearse 30,000 orders, so that the code is compiled too | No gain that we could see in `in-doubt`, for seconds of CPU at each start |
| The JVM's ahead-of-time cache | Not tried. It needs a training run of a whole cluster, and is void after an upgrade, which is when nodes restart. |

What is left is spread thinly over the application's own classes, the HTTP sender and a hundred lambdas. The rehearsal was [deleted later](../design/fewer-mechanisms.md).

**`rolling-restart` passes partly by its timing.** A stopping node now spares nodes that have just started, so their first
primary comes later, from the balancer, and outside the seconds that the scenario judges. One group's customers still
wait as above.

## Who gets the groups

A successor used to be the next member in slot order. That is even only until groups have moved: one stopping node gave 12
of its 18 to a single neighbour. When five nodes became ten, the first newcomer held the next slot in every group, and was
handed 31 primaries within a second, cold.

Now the balancer makes every hand-over, to the member with the least load. A node that is leaving groups gives up one about
every 0.6 s, and a stopping node one every 10 ms.

| `grow`, while nodes are added | Time | p99 wait |
|---|---|---|
| 5,000 orders a second, before | 6 s | 224 ms (second machine) |
| **The same, paced** | 9 s | 24 ms |
| 40,000 a second, paced | 19 s | Up to 295 ms in its worst second |
| The same with the compiler's threads at low priority | 24 s | Up to 209 ms; not kept |

**At 40,000 the target was missed.** Ten nodes then share 32 cores, five of them compiling everything at once, and each of
160 swaps restarts its group's engine. On the second machine the cluster was saturated as soon as the new JVMs started.

## Nobody to ask

Shrinking had waits of a second and more. Clients ask the nodes that a group is assigned to, and where all five were new,
none could name the primary until it had a snapshot. A node now names the primary that is trying to feed it. The longest
wait while shrinking fell from 975 ms to 83.

## At the peak

`bin/larkfield bench --rate 80000 --fault KIND` on the first machine, with clean audits and nothing refused:

| Fault | Longest wait | Target |
|---|---|---|
| `kill` | 232 ms | 1 s |
| `slow` | 210 ms | 250 ms |
| `stop`, every group at once | 168 ms | 150 ms |
| `stop`, one every 10 ms | 309 and 291 ms | 150 ms |

**The planned hand-over missed its target.** Other changes lie between those rows, so they do not show whether the pacing
helps or harms. The second machine could not hold the peak; there `slow` gave 586 ms, and 6 s after the disk had recovered.

`zone-loss` once had a wait of 9.5 s on a busy machine. On a quiet one it gave 363 ms before these changes and 371 after.

## The second round

On [separate machines](../../measurements/speed/separate-machines.md#earlier-runs) a slow disk still cost 2.8 s, and the median second of growing had a p99 of 43 ms.
These changes followed. **The figures taken between them were not kept**, so nothing shows what each one gained.

| Problem | Change |
|---|---|
| A new primary folded up to 4 s of log while customers waited | Heartbeats name the heir 300 ms ahead, and it folds while the old primary serves. A node's hand-overs are spread over a second. |
| Between two primaries a request was refused, and its client searched | It waits at the coming primary, for up to 150 ms. |
| Each swap of a member pauses its group, and a new map started all groups at once | Groups start within 12 s of each other. Between swaps, one serves 250 commands for each request that the last pause held up, or waits 20 s. Repairs and idle groups do not wait. |
| A cold node was given more than uncompiled code can serve | It starts at a load of 400 commands a second, which may grow by half every 1.5 s. |
| The balancer compared commands, so a node short of CPU kept its groups | A node whose loops lag by over 4 ms sheds load, even its only group. One that lags by over 2 ms takes no more. |
| A slow disk was noticed after a second or two | A node leaves at once when a sync and a primary's read have both taken 80 ms, and no neighbour's sync is late, unless it is [short of CPU](../load/overload.md#a-starved-node-took-its-disk-for-slow). |

Three first tries were wrong:

- **Shedding when any loop lagged.** One hot group made its loop look strained wherever it went, and on a busy host every node in turn gave all its
  groups away. Now all loops must lag, and the taker must be below the mean.
- **Letting a neighbour's late sync block every hand-over that is not urgent.** On disks whose syncs take over 25 ms, a drain could wait for ever.
- **Rehearsing longer.** The longest wait at a first primary was 317 ms after one round, 264 after a hundred and 291 after a thousand. One round was kept.

With all of it, on [separate machines](../../measurements/speed/separate-machines.md#the-latest-runs):

| | Result | Target |
|---|---|---|
| Five nodes become ten at 40,000 orders/s: p99 over the move, three runs | 16.9, 17.7 and 18.4 ms | 50 ms |
| SIGTERM at peak: longest wait during the hand-overs, two runs | 63 and 200 ms | 150 ms |
| A slow disk at peak: longest wait, two runs | 502 ms, in a pause of the network, and 268 | 250 ms |
| The two at 40,000 orders/s, one run | 48 and 189 ms | |

The second run at peak was on slower machines, where the seconds before SIGTERM already had waits of up to 175 ms.

Pacing has a price: the move takes 52 to 61 s, where it took 43 on the earlier machines. Single seconds of it still have long waits.
And a node with only one full loop still looks able to take more, which [may have cost ten machines waits of seconds](../../measurements/speed/separate-machines.md#rates).

## As built in 2.0.0

A hand-over waits for calls in flight that are at most once, or whose key the provider ignores, and starts no other such call. A node that is stopping or unwell waits up to 3 s, and a slower call may become unknown, as after a crash. A drain, a move of replicas or of load cuts no call short: it tries again later, and waits twice as long.

Primaries move by themselves to even out the load, except for a group that is most of its node's load. A node that has lately been behind with its work gets none, so trouble that all nodes share moves nothing. A node gives up all its groups, within seconds, if it:

- is stopping or drained
- has a disk that is nearly full, hangs, or takes over 100 ms to sync while its peers' are much quicker
- has much slower or lossier links than its peers, or cannot get entries through to them, as with a wrong MTU
- is starved of CPU
- cannot reach a destination that another node can

Its log gives the reason for each hand-over. It then *rests*, and gets no groups back for 15 s. That doubles with each relapse, up to 4 minutes, or up to an hour if its entries did not get through.
