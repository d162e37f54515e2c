# A loop for replication

Status: in force.

## The problem

With syncs of 2 ms, the median wait was 13 ms at 45,000 orders a second and 19 at the peak, where the floor is about 4. [A command waited for five paced turns](../../measurements/speed/where-a-wait-goes.md),
three of them on loops that were running other groups' handlers: at the backup before and after its sync, and at the primary for the vote. Each loop also wrote to each peer in every turn.

## The design

| Part | |
|---|---|
| The first loop holds all backups and the one link to each peer | Other loops hand it their messages as objects, and it encodes them. It runs no handler on a busy node. |
| The log's writer nudges it | A *nudge* runs a sleeping loop's queued tasks, and begins no turn. Acknowledgements leave as the sync ends. |
| It nudges a primary's loop once for each batch | `VoteWatch` guesses which acknowledgement makes the majority. The replica still counts the votes. |
| Requests run first, and are sealed and sent | Calls and outcomes follow in slices of 0.5 ms, and answers leave between them. Up to 0.2 ms of outcomes still come first, so that a quiet group writes one entry and not two. |
| One pace, by the node's work | It replaces each loop's own pace and that of the seals. Every turn seals. |

A quiet node keeps its primaries on the first loop, so it pays for no change of thread. Nothing on the wire changed: an older peer's channels are all read on the first loop, and it reads the one link on its own first.

A primary now sleeps only on the first loop. Any frame counts as [a pulse](../replication/sleeping-groups.md), and all frames now come from that loop, so a stall of another would go unnoticed. Idle groups of a busy node pay for their ticks again.

## What each part gains

Settings took turns within one run at 70,000 orders a second on 32 cores, with four loops for primaries, data in memory and a clean audit. Each row changes one thing in the second.

| Setting | Loops' µs an order | Median wait, ms | p99 of a usual second |
|---|---|---|---|
| As it was | 199 ± 2 | 17.0 | 36.4 |
| **All parts, with turns of 3 ms, and 1 ms for replication** | 221 ± 2 | 11.7 | 24.1 |
| Outcomes before the seal | 218 ± 2 | 12.4 | 25.6 |
| Primaries write to the peers themselves | 227 ± 2 | 12.8 | 25.5 |
| No nudge for a vote | 218 ± 2 | 12.0 | 24.1 |
| Turns of 2 ms | 231 ± 2 | 11.0 | 22.5 |
| Turns of 4.5 ms | 211 ± 2 | 12.6 | 28.3 |
| Replication every 0.5 ms | 224 ± 2 | 10.8 | 23.2 |

The switches are in [a patch](a-loop-for-replication.patch) against `d16c5576`.

**So at those paces the wait is bought with CPU: 6 to 10% of the loops' time.** [Longer turns](#the-pace) give about that back at the peak; no run had both them and the old design. We had expected the fewer frames to pay for it. They do save 6 µs against direct writes, but every turn now seals, where a busy loop sealed in every third, and half of a loop's cost is by the turn and the seal.
Every way to a millisecond less costs 4 to 12 µs an order. The replication loop's pace is the cheapest, and the primaries' the dearest.
An earlier experiment with several switches had saved 4 ms. Outcomes after the seal give only 0.7 here, so we infer that the rest was its backups' loop and its one link. Its own switches were not run again.

## Where a commit's time goes now

These are one node's medians in ms at the peak, with turns of 4 ms and 1 ms. The timers are in [a patch](a-loop-for-replication-hops.patch).

| Hop | Median | p99 |
|---|---|---|
| From a request's read to its handler | 0.8 | 8.3 |
| A turn's seals | 1.0 | 6.0 |
| Until the replication loop takes them | 0.5 | 4.5 |
| In the backup's socket, and later in the primary's | 0.7 each | 4.4 |
| From an append until it is durable and noticed, of which the sync is 2.4 | 4.1 | 11.3 |
| From the deciding vote to the primary's loop | 0.3 | 4.5 |
| **From the seal to the commit** | **6.9** | **16.2** |

The replication loop takes a third of a core at the peak, or 20 µs an order on five nodes: sockets and TLS 9, the backups 5, sleeping and nudging 3.

## The pace

Turns are up to 3 ms apart by the node's work, and up to 7 ms by the square of its handlers' work. Replication's are a fifth of that. These took turns within one run at the peak, on a later build, with a clean audit:

| Turns, and replication's, ms | Loops' µs an order | Median wait, ms | p99 of a usual second |
|---|---|---|---|
| 4 and 0.8 | 122 ± 1 | 10.7 | 26.4 |
| **By the rule** | 113 ± 1 | 12.8 | 20.6 |
| 7 and 0.8 | 114 ± 1 | 13.2 | 24.8 |
| 7 and 1.4 | 110 ± 1 | 14.2 | 24.2 |
| 10 and 1.4 | 107 ± 1 | 16.3 | 30.0 |

Twelve seconds each cannot order the p99s. The whole run's was 29.6 ms, so **the peak was not held.** At 45,000 a second the same build held for 20 s, with a median of 8.3 ms and a p99 of 13.4.

Two rules by the loops' whole work were landed first, a ramp and a square. Neither can work: by estimate, 45,000 a second with turns of 3 ms is nearly as much work as the peak with turns of 7. Handlers' time follows the load, and hardly the pace.
With turns of 7 ms a loop would sleep on outcomes that its 3 ms had left, so they now get the time between. `NodePaceTest` shows in a model that each load has one pace, to which it returns.

| Also tried, in another run at the peak | Loops' µs an order | Median; p99, ms |
|---|---|---|
| Nothing | 133.9 ± 0.8 | 10.5; 21.6 |
| [Short slices from Linux's scheduler](a-loop-for-replication-slices.patch), for replication and the log's writer | 133.8 | 10.9; 22.9 |
| The same for all loops too | 133.5 | 10.8; 20.9 |
| Short slices, and calls every 25 ms in place of 15 | 133.5 | 10.7; 18.9 |

We had expected the slices to cut the three hops whose p99 is 4.5 ms. None of these was kept. The collector's share of the p99 was not measured again.

## The number of loops

One test replaces four: whether the busiest loop is over 77% busy. From four loops on, that is multiplied by the square of their share of a processor, so a full machine gets no more, and gives some back.
A loop is added only after half a second of that, or for a take-over, and nothing moves while every loop is full. These were shown only in `LoopPlacementTest`'s model.
In one run at the peak, four, five and six loops were forced for 15 s each, and took 12.6, 13.3 and 12.9 cores, beside steal that fell meanwhile. So a further loop seems to cost little, since it adds no frames.

In the pace's run some seconds had waits of 100 to 450 ms, with no slow sync and no steal. We guess that cheap turns had let nodes gather on two loops, 80% busy, which a collection overfills. That was not traced.
A node now keeps a loop for each 0.4 of its handlers' work, up to four.

## What went wrong

**The first version made overloads last.** Outcomes were read ahead 512 at a time, which had suited a turn. Each slice of 0.5 ms read them again, so once a backlog existed that took 101 µs an order, a third of the loops' time.
The runs that chose the design had no backlog. They are now read 32 at a time.

The one link first kept the queue limit of a loop's link, 16 MB, which is less than the send windows of a node's 13 groups. It is now 48 MB. No run had shown the drops.

## A hot group

Its frames have left its loop, and its clients and fenced calls already had a helper. In a profile of that loop when full, third parties' sockets took 6%, tasks from other loops 4%, and compression under 10%. Handlers, rows and entries had the rest.
Moving all three would give a fifth at most, and a third party's call checks its deadline on the primary's loop, so nothing more was moved.
