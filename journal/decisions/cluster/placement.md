# Placing groups on nodes

Status: in force.

## The problem

Placement has to be even, respect zones, move little, and keep a node's peers few. The last matters
twice: heartbeats cost a pair, and messages are batched a pair.

## Options

| | |
|---|---|
| Rendezvous or ring hashing | Not built. It needs no stored placement, but 320 replicas are too few for hashing to even out: on 320 nodes about a third would hold none. |
| Fixed cells of five nodes | Not built alone. Four peers, but a cluster could grow only by five. |
| Cells at first, greedy moves afterwards | Chosen. |

A new cluster's groups take consecutive stretches of a ring in which zones alternate. With a multiple of
five nodes that is cells; otherwise a node has at most eight peers (checked for every size from 5 to
320). A change moves one replica at a time from the fullest node to the emptiest, and among equal
moves prefers the one that gives the taker the fewest new peers.

Grown with real processes on one machine, 64 empty groups, one loop a node:

| Change | Replicas moved | Took | Most peers | Idle bytes/s sent, median node |
|---|---|---|---|---|
| Founded on 5 | | 2.5 s | 4 | 29,055 |
| 5 to 20 | 240 | 5.7 s | 4 | 22,967 |
| 20 to 80 | 240 | 21.3 s | 4 | 13,864 |
| 80 to 10 | 280 | 10.4 s | not read | not read |

Each count of moves is the least possible. The tie-break was enough to find cells again both times.

The price of cells: a dead node's primaries scatter over four nodes, not over the whole cluster.

## What went wrong

**Single moves get stuck with zones.** Growing from 9 to 10 nodes in three zones ended with loads two
apart, where equal loads exist: every move from the fullest to the emptiest would have put a third
member into a zone. Moves through one node in between now follow when no direct move is left.

**A test asked for the impossible.** It wanted equal loads on 7 nodes in zones of 3, 2 and 2, and found
them 6 apart. The large zone may hold only 128 replicas, so 42 or 43 against 48 is the best there is. The
test now computes the best loads that the zones allow, and requires exactly those.

**Former peers kept their sockets.** After growing to 80 nodes, one node had 4 peers and 198
sockets. A connection is now closed after a minute without a frame.

## Kills that came too early

A short `grow` once failed its claim that the kills came during moves. Only the first victim had learnt the new map, and the others learnt it
after both kills; the change was kept, the moves finished and the audit was clean. The scenario was wrong, so it now waits until three nodes have the map.
Its claims are the same. A second reader showed that our first wait, for any node, left the race open. The case that this run hit by accident is no longer played.

## Growing one node at a time

Equal loads force a new node to take replicas from every other, and so to have them all as peers. With many groups, loads may now differ from their mean by an eighth.
These are computed placements of 1,024 groups, grown singly from 5 to 80 nodes with no zones.

| A new node takes a replica | Mean; most peers | Moves, against the least |
|---|---|---|
| From the fullest node, with no slack | 35; 52 | 1.00 |
| Where it gains the fewest peers | 14; 29 | 1.01 |
| From a peer's group, or else from the fullest node | 15; 27 | 1.01 |
| Where that ends a thin tie between two nodes, and thickens its own (chosen) | 11; 19 | 1.11 |

With three zones the chosen rule gives 14 and 26. Growing from 5 to 20, 80 and 320 at once gives means of 4 to 4.4. The same tie-break left 64 groups on ten nodes in three zones
two replicas apart, so small clusters keep the earlier one.
