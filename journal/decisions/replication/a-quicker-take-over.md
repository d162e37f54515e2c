# A quicker take-over at the peak

Status: in force.

## The problem

At 80,000 orders a second a kill cost 530 to 710 ms and a pause 720 to 930, against 600. A slow disk cost 990 ms against 250, though it holds up no commit.
We logged each step of each take-over, at the nodes and in the client, and sampled the loops' stacks meanwhile. All runs had the headline's set-up on 32 cores, with 20 s of retention.

| Step, in ms | A kill, with only the first change below | A pause, with all |
|---|---|---|
| Until the others notice | About 150 | About 285 |
| The view change | 32 | 15 to 18; 55 at one node |
| Applying the rest of the log | 1 to 45 | 0 to 4; up to 41 at that node |
| Making objects of the open effects | 12 to 38 | 6 to 39 |
| The fences | 35 to 100 | 20 to 95 |
| Until the last of the waiting requests is answered | **Up to 350** | 40 to 140 |

The client knew the new primary 7 to 24 ms after the view change began, so its part lies within those steps.

## The changes

| Change | What showed it | Its own gain |
|---|---|---|
| The likely successor applies the log once a heartbeat is overdue, after a third of the timeout | An earlier trace had 30 to 100 ms there | Most groups now need under 5 ms |
| The fences leave as soon as the state is loaded | They waited for a tick | Up to 10 ms, not measured |
| New primaries are dealt to the loops in turn | By their numbers, four groups fell on two of four loops. One ran no request for 280 ms. | Not measured alone |
| For 3 s, a turn gives requests 40 ms, and the longest wait goes first | They got 9 ms of turns that took 35 to 50, and each read a cold row. A group's late calls also counted toward its place. | With the row above, 13 of 14 groups ran all or most of their queue in their first turn |
| Hand-overs give one node at most 6,000 more requests a second, each second | A slow disk's 18 groups all went to the one idle node in 0.9 s, whose loops had yet to spread | Not measured alone. In the later run the groups had several targets. |

| Longest wait, ms | Before | After |
|---|---|---|
| A pause, as the nodes' first fault | 721 | 590 |
| The node wakes | 264, 410 | 188 |
| A kill | 483, 532, 631, 709, 762 | 324, 385 |
| A slow disk | 987 | 167 |
| Two nodes return together | 5,308, with refusals | 868, with none |

The later figures are of one run, on a host that withheld nothing, while some earlier runs lost up to a fifth of their cores. That run also had [one window for a node](one-window-for-a-node.md), a new admission, and orders that cost less. So the table shows where the system stands, and not what these changes gained.
Its audit was clean. Two runs between them, on hosts that withheld up to a third of the cores, refused orders with no fault at all.

## The price

A heartbeat that is late for no reason makes each of that node's successors apply some seconds of log, on a reader thread. For 3 s after a take-over, the other groups of its loop may wait 40 ms for a turn. A node that stops, with only one peer to take its groups, needs up to 3.5 s.

## What is left

- **A pause has no slack.** Half of it is the timeout. We left that at 300 ms, since a false view change costs as much as it would save, and busy hosts make gaps.
- The fences could leave before the objects are made, which might save 20 ms.
- **A return costs over 250 ms.** Beside two cold nodes, the three others collected garbage for a third of the time, their heaps full of the log that they had kept.
- **Catching up after 10 s away took 13 and 15 s,** against 10. Of those, 6 and 9 passed before the node's host was up, and the log then took 6.

## Wrong guesses

- That the first fault's thrown-away code was the cause. A survivor met 10 to 40 traps in optimised code, but the samples showed ordinary work.
- That the client was slow to find the new primary.
