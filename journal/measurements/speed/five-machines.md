# Groups that went round the cluster, and five machines that do not hold the peak

Status: latest.

All runs are single ones on five 8-core machines, with the load and the services on four more, at 80,000 orders a second and not preloaded. Every audit was clean.

## The floor

A control at 10,000 orders a second had a median wait of 13.8 ms and a p99 of 22.2, of the 25 that are allowed. These machines' traffic passes through
programs that tunnel it. At peak those took about 1.7 cores of each node, and the load itself sent 5 ms late at its p99. So the peak would have to add under 3 ms to a nearly idle cluster's tail. It adds 25.

## Groups that went round

In a steady run, group 16 went from node 4 to 3, to 1 and back to 4, and group 49 made a like round. The seconds with hand-overs had waits of 0.4 to 1.3 s.

An optional move waits until its gain has added up over time, so that a tenth too much load is borne for four seconds. But the gain was the ratio of two costs, and
a cost leaps a hundredfold when a node is full. A node is full for a moment after every take-over, so it gave a group away within half a second, and that made the next node full.
The gain is now the node's load over its capacity, or over the target's load. No threshold was added or changed.

| | Hand-overs after the warm-up | p99 | Longest wait |
|---|---|---|---|
| Before, three runs | 5, 2 and 7 | 70, 65 and 116 ms | 430, 271 and 1,346 ms |
| After, one run | 0 | 47 ms | 157 ms |

The run with 7 also had an allocation profiler on one node, and the one with 5 a CPU profiler. Why one hand-over can cost a second at peak was not traced.

## What did not help

| Tried | Result |
|---|---|
| Huge pages for `malloc` (`glibc.malloc.hugetlb=1`) | 183 µs an order against 181 |
| The parallel collector, to price Shenandoah's barriers | 183 µs against 191 under a profiler, with a p99 of 217 ms. The barriers are not the cost. |
| Four loops in place of three, at a kill | Longest wait 5.3 s against 4.8; 0.03% refused against 0.13% |
| No uncommon traps, at a kill | 6.0 s, with 1.3% refused. The first seconds were better, and then the slower code never caught up. |

We had guessed that the eight bad seconds after a kill were the compilers' alone. They are mostly a lack of room: three loops that are 65% busy are 81% busy with a node gone, before any take-over.

## Not built

- An order allocates 40 KB on five nodes, and 8.5 KB of that is three copies of its entry: from the frame, into a page, and out again for the checkpoint. Views in place of
  copies would save about 4 µs of 180, by the profile.
- Peers' connections carry frames one way, so each read sends an acknowledgement of its own. That is about 2 µs. Using one connection both ways would need a new version of the peers' protocol.

## The round's result

| In turn, µs an order | New | `8faf95b` | Ratio of medians |
|---|---|---|---|
| One machine, preloaded, 120 s at peak | 153, 156, 160 | 178, 194, 203 | 0.80 |
| One machine, 30 s at 100,000 | 184, 190, 191 | 191, 198, 200 | 0.96 |
| Five machines, 45 s at peak | 191, 191 | 201, 203 | 0.95 |

The aim was 0.6. The gain shows in the long, preloaded runs and hardly in the short ones. On five machines the p99 of 47 ms above did not come again: an hour later two runs had 85 and 89.

Two results are not traced, and may be steps back. One preloaded run had a p99 of 304 ms with no view change, and its log grew to 634 MB; a compaction of RocksDB's larger base level is the first suspect.
One kill on one machine had a longest wait of 3.1 s, where `83f9617` had 0.8 and 1.2 s on another host. A successor must now unpack [recent effects](../../decisions/storage/recent-effects.md), which is the first suspect there.

## What the fixed seeds had reached by chance

After these changes none of the simulator's 500 fixed seeds made admission refuse a request, and the test of rare branches failed. We changed neither its seeds nor its list.
Three in ten of the `overload` faults now last a second and meet a slow node, and the same seeds refuse 2,516 times.
