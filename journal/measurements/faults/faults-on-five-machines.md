# Faults at the peak, on five machines

Status: latest.

## The question

On one 32-core machine the headline's peak takes nearly every core, and a silent node then costs up to 11 s and its return up to 10. At a third of that rate a pause costs 500 ms.
One machine cannot tell whether the seconds come from the design, or from nodes that take cores and a disk from each other just when they need more.

So: what do a kill, a pause, a slow disk and a return cost at the peak when each node has its own eight cores and disk? The smallest cluster that answers it has nine such machines: five nodes, two for the services and two for the load.

## Build `8ebad482`

One run of the headline set-up at 80,000 orders a second for 240 s, not preloaded, with a clean audit of 20 million orders. The machines were 2 ms apart, their traffic went through tunnels that use their own cores, and two hosts withheld up to a quarter of them.

| | Median wait, ms | Longest wait, ms | Refused |
|---|---|---|---|
| No fault | 28 to 36 | 140 to 370 | None |
| A kill | | 791 | None |
| That node stays down | 65 | 424 | None |
| It returns | 80 | 635 | None |
| A pause | | 897 | None |
| A disk takes 500 ms to sync | | 1,409 | None |
| A second kill, 25 s after that disk had recovered | 45 to 150 | 20,054 | 1 to 15%, for a minute |

An order cost 190 µs, against 260 on the shared machine. So **most of the seconds on one machine are that machine's.**

The last row is the design's. A node with eight cores used at most three loops. They were 75% busy with no fault, and full with one node down, while a third of each machine was idle.
The node whose disk had recovered was still resting, so the three others took nearly all groups. Refused clients then retried 50,000 times a second, which kept one node's loops full.

## With more loops

A node now takes up to three quarters of its cores for loops, and admits requests by a budget of time. One machine has no idle cores at the peak, so it cannot show what either gains. Do they end the refusals above, and shorten the waits?

One run of build `1e3bde37` with the same faults, and a clean audit of 25 million orders. These were other machines: a fixed loop took 3.7 ms on them, against 2.9. So the two runs were not in turn, and only large differences count.

| | Median wait, ms | Longest wait, ms | Refused |
|---|---|---|---|
| No fault | 26 to 39 | 180 to 640 | None |
| A kill, while two other machines were 90% busy because their hosts withheld cores | | 4,030 | None |
| A node stays down | 32 to 57 | 470 | None |
| It returns | 38 to 55 | 721; 532 | None |
| A pause | | 643 | None |
| A disk takes 500 ms to sync | | 1,556 | None |
| A second kill | 37 | 389 | None |
| 120,000 and 160,000 offered | 290 to 590 | 8,782 | 105,000 to 111,000 settle, on machines that are 92% busy |

An order cost 205 µs. The refusals at the peak are gone, and an overload now uses every core. A first kill and a slow disk still cost over a second.
One node found its disk slow with no fault injected, and then led nothing for 30 s, even when the others began to refuse.
