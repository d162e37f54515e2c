# Why the plain jar still refused orders at the peak

Status: superseded by [What the peak costs at level 7, and what limits the held rate](the-peak-at-level-7.md).

## The problem

These are 30 s runs of the headline benchmark, in turn on a slow host of 32 cores. CPU is in µs an order on all five nodes.

| | All | Loops | Store's writers | Compilers | Bytes to a backup | Refused | Hand-overs |
|---|---|---|---|---|---|---|---|
| `e92b62ad` | 245 to 253 | 194 to 199 | 23 | 12 | 670 | None | 0 to 1 |
| `10888719` | 267 to 285 | 186 to 191 | 35 | 22 to 32 | 773 | 0.2 to 5% | 17 to 34 |

Everything below was measured on 4 to 12 cores of a busy machine, mostly in single runs, and none of it at the peak.

## The store's writers

A throwaway program replayed 50 s of a group's entries at the peak's rate into a real store of 32 groups, with the memtable halved to match. The two builds ran side by side.

| Memtable, for a heap of 4 GB | Applying | Writing | Flushes | Compactions | Key filters |
|---|---|---|---|---|---|
| 64 MiB | 8.3 | 10.9 | 5.1 | 5.1 | 3.1 |
| **128 MiB** | 8.2 | 11.1 | 5.0 | 0 | 2.9 |

A round stores [every tail that holds an open effect](../../decisions/storage/recent-effects.md). With an entry every 6 ms that is 50 MB, against 43 with one every 3 ms. With the customers' rows it no longer fitted the memtable.
Each round then made two files, and the compaction at 24 files came after 12 rounds. A short run now ends before its first compaction, so the table flatters: a long run gains at most half as much.
The price is up to 128 MiB more outside the heap. At the peak no gain showed, and the regression is unexplained. Part of it may be late compiling: on a starved node `Applier.readSteps` was optimised only after 80 s.

The first two guesses were wrong.

- Idempotency records that outlive their retention have a bucket of their own. That costs only 4 to 12 bytes an order. The extra bytes are mostly those of [action keys](../../decisions/restore/action-keys.md) and of [dictionaries without text](../../decisions/storage/dictionaries-without-text.md), and they stay.
- Larger tails might have passed for a backlog, and been unpacked. The replay kept them packed.

## One loop fills first

The loops' work was 15.2 cores on 20 loops, so 76% on average. But a group takes a fifth of a loop, and a node has 13 of them for four loops. A node also counts as full at 80%, which probably caused the hand-overs.
A model placed 150 draws of the customers' Zipf load. Each cell has the busiest loop of the cluster, as the median and the 90th percentile. It leaves out what another loop costs.

| | Loops a node | Moves alone | With swaps |
|---|---|---|---|
| Five nodes | 4 | 88%, 95% | 84%, 85% |
| | 5 | 74%, 76% | 67%, 69% |
| Four nodes, with 14 cores of work | 4 | 95%, 99% | 95%, 98% |
| | 5 | 86%, 88% | 78%, 79% |
| | 6 | 72%, 73% | 63%, 66% |

So two groups may now trade loops, and a node of 15 cores or more may use six. It still takes another only above 75%, since [each adds to an order's cost](../../decisions/load/few-loops.md). Each loop's share of the memory for requests falls from 64 MiB to 43.

## The compilers

A node compiles for about 70 s of CPU. The compilers' log showed no cycle of deoptimisations, and nothing much from method handles or stop points. The dearest method took 5% of the time, and rewriting the jar's classes about 8%.
No method's inlined copies came to more than 1.4% of the code, so a list of methods not to inline was dropped.

| In `testing/primary-cost/run` | Compilers' CPU, of the default's | A primary's time, of the default's |
|---|---|---|
| No unrolling | 1.00 | 1.05 |
| Fewer optimisations of loops | 0.95 | 1.01 |
| `MaxInlineLevel=7` | 0.95 | 1.02 |
| `InlineSmallCode=1200` | 0.75 | 1.00 |
| `FreqInlineSize=150` | 0.70, 0.76 | 1.01, 0.99 |
| Both of those | 0.66 | 0.99 |
| 1000 and 100, as [tried before](slack-at-peak.md#what-lost) | 0.51 | 1.06 |

Two clusters of three nodes then ran side by side at 9,000 orders a second. With 1200 and 150 the compilers took 146 s against 217, but the loops 186 µs against 178, and the waits were no shorter.
That run also had two hand-overs against none. A lasting cost for a passing gain lost again, so the compilers' share was not cured here. [It was halved later](../../decisions/load/compiling-less.md).

## The loops

| Change | A primary's time | |
|---|---|---|
| Write and read 32 and 64 bits at once, and search no stops of a clock that has had none since | 0.96 | Kept. The two were not measured apart. |
| "Try reading all of a record's fields with one method handle", with that clock | 0.99 | Reverted. The profile had promised 2%. |

`testing/ablate` ran three nodes at 11,000 a second, with three groups on a loop that was 45% busy. No gain is much over two standard errors, and each lengthens the p99, so none was kept.

| Setting | Loops' µs an order | p50 / p99, ms |
|---|---|---|
| As it is | 124.0 ± 1.5 | 9.2 / 13.5 |
| Seals every 7 ms from 60% busy | 120.1 ± 1.1 | 9.5 / 15.2 |
| Every 5 ms from 55%, not 70% | 121.1 ± 1.1 | 9.1 / 13.9 |
| Turns of 3 ms | 122.9 ± 1.3 | 10.2 / 15.2 |
| Calls linger for 15 ms | 125.0 ± 1.5 | 9.5 / 14.2 |

## At the peak

Each row is three runs of 30 s, in turn with its control, on a machine of its own. Hosts differ between rows.

| Build | µs an order | Refused | Control | Its µs | Its refused |
|---|---|---|---|---|---|
| `90c22d61`: handlers on the loop, the closed set, the spool | 299, 298, 280 | 0.9 to 5.9% | `e92b62ad` | 267, 248, 236 | 0 to 0.6% |
| `271f8d80`, with the archive on: also direct binding, action keys, dictionaries without text, deploys | 302, 309, 323 | 6.9 to 14.6% | The same with no archive | 303, 295, 300 | 5.2 to 6.9% |
| `10888719`: also paced seals, shared writes, no row of counts | 271, 267, 285 | 0.2 to 5.2% | `e92b62ad` | 266, 253, 245 | 0 to 0.8% |
| `606cda4c`: also this page's changes, with six loops, and `-XX:-SplitIfBlocks` | 285, 271, 300 | 1.0 to 7.1% | `e92b62ad` | 262, 244, 248 | 0 to 2.3% |
| `f8822556` with six loops, on a badly contended host | No result in 170 s; 451, 460 | 48 to 49% | `2521bc68` | 2,674, 1,999, 1,359 | 86 to 94% |
| The same with four loops, in the same turns | 535, 396, 433 | 44 to 64% | | | |

**Six loops lost, and the default is four again.** The model left out that the whole machine is full, so a further loop only adds turns. With a node down, where cores are free, six were not tried.

Nothing was profiled at full size, which is the next step. The store's writers rose from 26 to 35 µs between the first two rows.
