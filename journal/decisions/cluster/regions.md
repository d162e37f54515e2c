# Regions and lossy links

Status: in force.

## The problem

Primaries ignored distance. Across three regions a command's median wait was 75 ms, where the nearest majority was 30 ms away. With 10% loss at one site, 41 views changed in 25 s and that site still led 12 groups.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where is a node's region? | In its zone's name, as `eu/a` | A field of its own, which an earlier release would drop as it passed the map on. This way zone `a` of two regions is also two zones. |
| Where is the preference? | In the map | In each node's file. Nodes would disagree while it rolled out, and hand groups to and fro. |
| Is a remote preferred region slow? | No: its nodes count only their links to each other, and lost packets | Otherwise it gave its groups up for being far, and got them back for being preferred. That is planted mistake 42f. |
| What shows loss? | The kernel's count of retransmissions on the heartbeats' connection, over 4% for about 10 s | Round trips. Their geometric mean ignores a tenth of slow samples by design, and their peaks cannot be told from a busy peer's, which would move groups at peak load. |

The failure timeout already followed a link's recurring gaps. It now also allows two round trips, and the full 1.4 s on a lossy link.

## Figures

Five processes in regions 30, 50 and 70 ms apart, with 50 commands a second. Only frames between nodes were delayed, so forwarding was free, which flatters the first row. One run.

| | Median; p99; longest wait, ms |
|---|---|
| No preference | 38; 79; 104 |
| The first region preferred | 33; 36; 36 |
| It is cut off, and the second takes all groups | 74; 675; 709 |
| It returns, and has them again within 6 s | 34; 103; 142 |
| No preference, and the third region goes 500 ms away | Its 10 groups left, in 11 view changes |

Loss was tried only in the simulator, where each group moves once. The machine's kernel could not drop packets, so the reading of its counter has not met real loss.

## A zone at a time

`semel nodes may-stop` only reads statuses. It takes no lock, since an operator who dies holding one would block the next.

Five small JVMs grew to fifteen in 36 s under 1,000 commands a second, with a p99 of 19 ms and a longest wait of 279 ms. A zone of six then stopped at once: the longest wait was 168 ms, and 144 ms at its return. That is one run, far below the peak.

## A question for separate machines

A lossy link is judged by TCP's count of retransmissions, and a loopback link loses nothing. Does 10% loss at one site move its groups once, does 1% everywhere move none, and does a preferred region give the stated waits over real links?
Seven small machines answer that: five nodes in three regions, the services and the load.

One run of build `1e3bde37` answered it: the headline set-up at 100 orders a second, nodes of two cores, regions 30, 50 and 70 ms apart, and a clean audit. No order was refused.

| | Median wait, ms | Longest wait, ms | View changes |
|---|---|---|---|
| No preference | 65 | 180 | |
| 1% loss at every node, for 30 s | 65 | 270 | One, the last of a balancing that had begun before |
| 10% loss at the far node, for 40 s | 65 | 399 | Its 13 groups, once, after 5 to 10 s |
| The clients' region is preferred | 36 to 44 | 172 | 32 |
| Its two nodes are cut off | 86 | 848 | 65 |
| They return | 70 | 217 | 64 |

`may-stop` once [counted a member whose disk had stopped](../../bugs/cluster/may-stop-counts-a-stuck-disk.md), and a move once [passed through a majority in one region](../../bugs/cluster/a-move-crowds-a-region.md).
