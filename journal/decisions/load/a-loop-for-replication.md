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
