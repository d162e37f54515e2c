# Where the time goes at the peak

Status: latest.

## The question

At 80,000 orders a second, how far is an order from the hardware's limit, what do the nodes do meanwhile, and why are the slowest orders slow? Where does the cluster break when it gets more?
That needs all 32 cores of a machine that builds nothing, so these runs had one to themselves. So did the trials of paces in other pages, which mean nothing at a smaller size.

## Before the order's path was rebuilt

This is `d16c5576` under `testing/trace.py`, with the headline's set-up but no preload, for 120 s. Five nodes and the lab shared 32 virtual cores and one disk. Each figure is of one run, with a clean audit.

| | Measured | Limit | How the limit was counted |
|---|---|---|---|
| The nodes' CPU for an order | 227 µs | 44 µs | A model's estimate, layer by layer, of what the bytes and system calls must cost: the application's own code and JSON 8, compression 5, TLS 3, the kernel 5, the log and the store 9, all else 14 |
| Orders a second | 80,000 settle; 88,700 of 110,000 | 540,000 | 32 cores at 44 µs and 15 for the lab. The disk would stop it sooner: its 1.25 GB/s hold 150,000 at today's bytes. |
| Bytes to the disks for an order | 8,170, and 575 of the lab's | 4,000 | Five copies of an entry's 800 bytes |
| A client's wait | 19.5 ms | 3.5 ms | A sync of 2 ms, half of the one before it, and four trips over loopback |

| Phase | Typical | Slowest 1% | Slowest |
|---|---|---|---|
| The load's own lag | 1.2 ms | 4.1 | 21 |
| From the scheduled send to the answer, with that lag | 19.5 | 54.8 | 182 |
| From the send to a call's arrival | 37.7 | 101.6 | |

No node is a straggler: the five differ by under 4% in every column below. The figures are cores of one node.

| Threads | Computing | In the kernel, mostly sending | Waiting for a processor | On the disk | Asleep |
|---|---|---|---|---|---|
| Four loops | 2.51 | 0.26 | 0.18 | 0 | 1.05, until their next turn |
| The log's | 0.05 | 0.07 | 0.11 | 0.31 | The rest, mostly the lab's stretching of syncs to 2 ms |
| The store's | 0.26 | 0.18 | 0.08 | 0.24 | |

| Seconds, by their p99 | Median wait | p99 | Slow syncs | Withheld by the host, ms | Nodes' collectors at work, ms |
|---|---|---|---|---|---|
| The best half | 18.9 | 38.7 | 0.9 | 313 | 177 |
| Up to 90% | 20.3 | 56.3 | 2.7 | 695 | 208 |
| The last 10% | 24.0 | 83.1 | 6.2 | 815 | 262 |

**The nodes are busy, and an order waits.** Its own work takes 0.2 ms of the 19.5. The rest is [five paced turns and a sync](where-a-wait-goes.md).
The worst seconds have more slow syncs, withheld time and collecting, but even the best half misses 25 ms. So it is not only a tail.

### Half of the loops' work is not for any order

With the longer turns that came later, [it is a sixth](what-a-turn-costs.md).

| Orders a second | Loops' cores | Median / p99, ms | All the nodes' µs an order |
|---|---|---|---|
| 45,000 | 10.8 | 13.1 / 20.6 | 322 |
| 80,000 | 13.8 | 19.5 / 54.8 | 227 |

One more order costs the loops 86 µs, and 6.9 cores do not depend on the rate. We had taken the profile for flat, but it is flat only by layer.
Two more profiles, at 40,000 and 80,000, show where the fixed part is. They put it higher, at 106 µs, so take the parts as upper bounds.

| µs an order at the peak | In all | Fixed |
|---|---|---|
| Outcome handlers | 40 | 4 |
| Commands and queries | 44 | 11 |
| Sealing entries, nearly all in zstd | 10 | 13 |
| Sending to peers | 7 | 10 |
| Reading sockets, and peers' frames | 31 | 38 |
| Netty and the loop, outside those | 12 | 15 |
| Ticks | 9 | 7 |

A fixed part above the whole means that the work shrinks as the rate grows, because turns get longer. The kernel is a tenth of the loops, so this is Java that runs cold in every turn, and not system calls.

### Past the limit

Offered 110,000, the cluster settled 88,700 and refused 16%, with a median wait of 316 ms, and calls 10.8 s late at p99.
The store's writers rose from 28 µs to 59 and the collectors from 8 to 31, while the loops fell to 143 and spent 1.3 cores a node waiting for a processor. **Late work takes the cores that would end the lateness.**

The same state began at 80,000 in two other runs, on a host that withheld 2 to 4 cores during the warm-up. In one it outlasted that by 25 s.

The store's writers took 2.6 cores until expiry began to free the page cache, and 1.8 afterwards. We put that down to pages that the virtual machine had never touched.

## After the rebuild

This is `54e993fb` on the same kind of machine, for 100 s, with a retention of 20 s so that it fitted the disk. It has slots, one runner, the new coder, even checkpoints and a loop for replication, and it admitted by debt, which was taken back afterwards.
Its host may have been quicker, so take ratios from the runs in turn below.

| | Before | After | Limit |
|---|---|---|---|
| The nodes' CPU for an order | 227 µs | 159 µs | 44 µs |
| Bytes to the disks for an order, without the lab's | 8,170 | 6,935 | 4,000 |
| A client's wait: typical; slowest 1%; slowest | 19.5; 54.8; 182 ms | 13.0; 23.4; 247 ms | 3.5 ms |
| From the send to a call's arrival: typical; slowest 1% | 37.7; 101.6 ms | 31.6; 57.6 ms | |

| Cores of one node | Computing | In the kernel | Waiting for a processor | On the disk |
|---|---|---|---|---|
| Loops | 1.71 | 0.18 | 0.01 | 0 |
| The log's threads | 0.04 | 0.07 | 0.01 | 0.27 |
| The store's | 0.25 | 0.09 | 0.01 | 0.18 |

| Seconds, by their p99 | Median wait | p99 | Slow syncs | Withheld by the host, ms | Nodes' collectors at work, ms |
|---|---|---|---|---|---|
| The best half | 12.7 | 18.2 | 0 | 62 | 54 |
| Up to 90% | 13.4 | 23.0 | 0.8 | 187 | 95 |
| The last 10% | 13.4 | 41.1 | 3.8 | 49 | 126 |

The five nodes again differ by about 5%. Half of the machine is now idle, and the tail follows slow syncs of the shared disk, and collections. One second had a p99 of 82 ms with no slow sync, which was not traced.

### In turn with the release

| Build | Runs | Its µs an order | `b3d71c79` | Ratio of medians |
|---|---|---|---|---|
| `7d31ec45`, before the longer turns | 40 s | 209, 195, 224 | 218, 200, 215 | 0.97 |
| `2b5f81d8` | 90 s, preloaded, on a starved host | 201, 186, 211 | 241, 235, 207 | 0.86 |

The aim for this stage was 0.8. No run of the second row held, and [this build's checkpoints fell behind](../../bugs/storage/checkpoints-fall-behind-on-a-starved-host.md).

### Past the limit, and in trouble

These are single runs with clean audits. The first two are of builds from just before, and the others of `396131d7` on a slower host, where the peak cost 241 µs with its faults.

| Run | Result |
|---|---|
| Six bursts of 120,000 a second, for 5 s each | None refused. The longest waits were 61 to 516 ms. |
| The peak on five disks capped at 125 MB/s and 3,000 operations | For 35 s, a median of 15 ms and a p99 of 21 to 32. A stall of all disks for 500 ms cost 541 ms, and refused nothing. Then the machine, which kept those disks in its memory, ran out of that and stood still for five minutes. |
| 120,000 a second for 30 s | 102,000 settled, and 15% were refused |
| At the peak: a kill; the return; a pause; its end | Longest waits of 709, 334, 930 and 264 ms, with none refused. The targets are 600 and 250. |
| The headline, for five minutes | A usual second's p99 was 21.5 ms until second 119. Then [its disk of 24 GB was full](the-collapse-on-a-disk.md), and 31% of the run was refused. |

### What stood in the way

- **The estimates were too high.** Slots were to save 25 to 40 µs, and [saved 10](../../decisions/effects/straight-path.md). One runner with a reused context [saved allocation and no time](../../decisions/applications/one-runner.md). Both estimates counted objects, and what costs is memory and code that are cold at each visit.
- **The wait was bought with CPU.** [The loop for replication](../../decisions/load/a-loop-for-replication.md) took 5 ms off the median for 10% of the loops' time, and longer turns give some of each back.
- **The store's writers take 21 µs,** as before, where 4 are needed.
- **An order still runs four outcome handlers,** which took 40 µs before the rebuild. Joining them is not built.

## After the second attempt

These are three runs of five minutes of `4a67a696`, preloaded, in turn with the release. [Each run](figures-before-2.0.0.md#the-headline) is kept. All audits were clean.

| Medians of three | `b3d71c79` | Now | Limit |
|---|---|---|---|
| The nodes' CPU for an order | 226 µs | 178 µs | 44 µs |
| The loops | 182 | 138 | 36 |
| The store's writers | 22.5 | 21.2 | 4 |
| The log's threads | 6.0 | 6.9 | 3 |
| The collector | 8.8 | 5.1 | 1 |
| A client's wait: typical; slowest 1%; slowest | 20.3; 72; 1,608 ms | 14.7; 26.9; 152 ms | 3.5 ms |
| A usual second's p99 | 61 ms | 22.9 ms | |
| The 15th worst second's p99 | 112 ms | 35 ms | |

The ratio is 0.79, against 0.86 before and a target of 0.65. **No run collapsed or refused, and none held:** their p99s were 29.2, 25.2 and 26.9 ms. Most of the worst spells of 20 s had slow syncs or withheld cores.

One traced run of `05aba23e` on another machine, whose host withheld seven cores for its first 15 s, gives the rest. The five nodes differ by under 4%.

| Cores of one node | Computing | In the kernel | Waiting for a processor | On the disk |
|---|---|---|---|---|
| Loops | 2.07 | 0.21 | 0.50 | 0 |
| The log's threads | 0.06 | 0.09 | 0.10 | 0.43 |
| The store's | 0.30 | 0.16 | 0.18 | 0.34 |

| Seconds, by their p99 | Median wait | p99 | Slow syncs | Withheld by the host, ms | Nodes' collectors at work, ms |
|---|---|---|---|---|---|
| The best half | 15.0 | 24.4 | 0.4 | 471 | 86 |
| Up to 90% | 24.8 | 76.4 | 19.2 | 1,851 | 168 |
| The last 10% | 64.8 | 1,391 | 87.9 | 6,963 | 428 |

**Our guesses were wrong again.** Ablations bounded each design that was to halve a layer, and none would have.

| Guess | Finding |
|---|---|
| Half of the loops' time is paid by the turn | [A sixth is.](what-a-turn-costs.md) Every new design of a turn traded about 3 µs for 1 ms, as a plain change of pace does. |
| The engine is bound by cold code | [Batches of three times the size gain 0.6%.](what-bounds-the-engine.md) Look-ups of new keys were the one large item, and the engine fell to 0.91. |
| One step makes the store's writers dear | [No part is over a quarter](what-a-checkpoint-costs.md) |
| Joined outcomes save 7 to 13 µs | [A join costs 1.04](../../decisions/effects/joins.md), since handlers' runs had become cheap |

We know of no design that reaches 0.65. [Short cores](../../bugs/load/short-cores-refuse-requests.md) are the larger gap for users.

### A shorter pace

`540a699e` ran for 60 s at a time, in turn with a copy whose `HEAVY_INTERVAL_NANOS` was 5 ms for 7. The host starved the first three runs. Each run that ended had a clean audit.

| Turns | Cores' seconds withheld | Refused | Median | A usual second's p99 | p99 | µs an order |
|---|---|---|---|---|---|---|
| 7 ms | 1,843 | Cut off at 200 s | | | | |
| 5 ms | 947 | 28% | 258 | 1,458 | 2,037 | 294 |
| 7 ms | 1,355 | 17% | 265 | 1,442 | 2,851 | 241 |
| 5 ms | 96 | None | 14.7 | 35.8 | 129 | 178 |
| 7 ms | 1 | None | 15.6 | 25.1 | 169 | 172 |
| 5 ms | 3 | None | 13.2 | 22.4 | 75 | 180 |

The one calm pair suggests 2.5 ms for 8 µs, which is too little evidence for a change. **Its p99s are far above those of the five-minute runs, and we do not know why.**
It was another machine, and slow syncs were not kept. But this build also counts held calls in admission (`83dd2f6f`), which came after those runs, so it may be a regression. Time the two builds in turn.

We then did, for 75 s at a time on one machine, with the later build at 5 ms. All audits were clean.

| Build | Cores' seconds withheld | Refused | Median | A good second's p99 | p99 | µs an order |
|---|---|---|---|---|---|---|
| `4a67a696`, 7 ms | 40; 2; 6 | None | 17.1; 15.7; 18.4 | 22 to 24 | 104; 55; 333 | 196; 171; 193 |
| `c083cef6` at 5 ms | 14; 66; 1 | None; 5.4%; none | 14.7; 38.0; 14.2 | 19 to 21 | 88; 1,349; 93 | 192; 226; 179 |

The older build has the high p99s too, so they are not the change to admission. They come as [a sawtooth](a-sawtooth-at-the-peak.md), probably from the disk.
**We took 5 ms,** since the best five-minute runs missed by 0.2 to 4.2 ms and good seconds gain 3. No five-minute run on a quick disk has confirmed it.

## The release

These are medians of three runs of five minutes of `59a658ac`, in turn with `b3d71c79`, on a machine whose disk was slow. The manual has [each run](../../../docs/performance.md#the-headline).

| | `b3d71c79` | 2.0.0 | Limit |
|---|---|---|---|
| The nodes' CPU for an order | 222 µs | 177 µs | 44 µs |
| The loops | 170 | 138 | 36 |
| The store's writers | 28.0 | 18.8 | 4 |
| The log's threads | 4.3 | 4.7 | 3 |
| The collector | 11.6 | 7.6 | 1 |
| A client's wait: typical; slowest 1%; slowest | 38; 848; 8,188 ms | 24; 797; 4,678 ms | 3.5 ms |

The slowest seem to have waited for the disk. The worst p99 in a spell of 10 s had a median of 41 ms in the 9 spells with at most 20 slow syncs, and 130 ms in the 36 with over 1,000.

**What stands in the way.** For cost, the loops: no ablation above found a design that halves them. For the wait, five nodes' 550 MB/s on one shared disk, and [checkpoints that fall behind on it](../../bugs/load/slow-disk-refuses-the-peak.md). On [separate machines](../faults/five-questions-of-scale.md), withheld cores.
