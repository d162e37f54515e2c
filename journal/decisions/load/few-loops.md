# Few loops, one pace, and groups that move

Status: partly replaced by [A loop for replication](a-loop-for-replication.md).

## The problem

Five nodes had 25 loops. Each sealed, sent to four peers and acknowledged by itself, so at 1,000 orders a second no two commands shared a
frame. Two rules set the pace: the loop polled every 0.75 ms in dense traffic, and the host paused between seals by the bytes of the last. A
group's loop was fixed at start, from where its primary was meant to be, so loops were uneven after any fault.

## One pace

A loop ends each turn with one seal, one chunk and one frame a peer, and then sleeps until its next turn is due. The interval rises from
nothing at a quarter busy to 2 ms at half busy. The host has no pace of its own.

At 1,000 orders a second the rule was changed every 9 s within one run, on 18 cores. The compilers were still at work, so
costs fall down the table. Cores are those of five nodes' loops.

| Interval | Cores | Median wait, ms |
|---|---|---|
| 2.5 ms × (busy ÷ 0.5)² | 1.43 | 6.2 |
| None | 1.69 | 4.7 |
| 2.5 ms × (busy ÷ 0.35)² | 1.17 | 7.0 |
| 2.5 ms × (busy ÷ 0.5)², again | 1.21 | 5.0 |
| None, again | 1.49 | 4.6 |
| 1 ms | 1.08 | 6.7 |
| 2.5 ms × (busy ÷ 0.7)² | 1.28 | 4.7 |

A loop is about a quarter busy at that rate, and a pace saves it a fifth at the price of 2 ms. So the square became a ramp that starts there.

At 35,000 orders a second the rule was changed every 8 s, twice over, on a slow and shared machine. Each cell has both passes.

| | Loops in use | Cores | Median wait, ms | p99 |
|---|---|---|---|---|
| A turn every 1.25 ms | 3; 2 to 3 | 7.5; 6.2 | 9.9; 9.0 | 18; 14 |
| Every 2.5 ms | 3; 2 to 3 | 6.5; 4.4 | 13.9; 12.4 | 28; 19 |
| Every 4 ms | 2 to 3; 2 | 5.3; 4.7 | 17.2; 16.8 | 29; 25 |
| Every 1 ms, with a seal every 5 | 3; 2 to 3 | 6.1; 5.8 | 12.5; 11.0 | 23; 18 |
| The ramp to 2.5 ms | 2; 2 | 5.1; 5.3 | 13.6; 13.1 | 23; 20 |
| The ramp, made to spread | 3; 3 | 6.6; 6.9 | 11.1; 11.8 | 18; 18 |

A separate pace for seals is no clear gain, so it was reverted: see the commit
"Poll every millisecond and seal every five". The number of loops matters as much as the pace. A third loop added 30% to the work.

2.5 ms was chosen from that table, and was too long: at 80,000 a second on 32 cores the median was 14.7 ms and the p99 26.9. A command waits for four
turns to begin, and then for their work. So the interval became 2 ms, and a backup now appends a frame's entries as soon as it has read them.
In the same runs three loops a node were full at 110,000 a second, with seven cores idle, so a node with ten cores or more may use a fourth.

None of those three changes is shown to gain. One run at 45,000 a second, on 18 busy cores, was too noisy. Medians at 2.5 ms were 14.4 and 18.9 ms without
the early append, and 23.9 and 15.0 with it. At 2 ms they were 16.1 without it, and 19.7, 16.3, 13.4 and 14.1 with it. The nodes mostly used three loops of their four.
Made to use all four, their loops took 8.1 cores, between runs of 7.4 and 7.5.


The runs at 35,000 and 45,000 a second were stopped before their audits, so they only compare settings.

## Moving a group

| Option | |
|---|---|
| Hand the group over to its own node | A view change, a fence and a take-over for each move, and at-most-once calls in doubt. Not built. |
| Fixed sets of groups, whose sockets move between threads | Sets on one thread would still send their own frames, so nothing is gained at low load. Not built. |
| **Move the live group between two of its tasks** | Chosen |

`GroupExecutor` hides a move from the group. Its tasks go through a mailbox, which keeps their order, and run at once when the caller is already on
the right loop. Its clock and its writes' tickets are the loop's plus an offset. Calls in flight end on the old loop, and their results follow the group.

Only primaries are placed. A backup goes to the loop that reads its primary's frames, so two nodes need not agree on anything. The simulator
moves groups at random, as often as every few milliseconds, and gives some nodes a different number of loops.

The rule uses the fewest loops that keeps each under 75% busy. A paced loop keeps its interval until it is full, so that costs the median nothing. A group's work is the node's busy time, divided by the groups' counts of
tasks. That estimate does not change when a group moves, so a move cannot cause the next.

## What failed

- The first rule spread at 60% and gathered at 50%. On a slow machine at 1,000 orders a second, the cold start spread the groups and they never
  gathered: two loops made more than 50% of a loop's work out of a load that one carried with less. One limit for both ways had the same fault
  at higher rates. The rule now expects 15% of a loop's time to go away with a loop, which is half of what was measured.
- A group lost the time since its resting loop's last tick at each move. With a move every 12 ms its clock ran slow, and the simulator's
  check of progress failed.
- One queued task made all of a turn's input for that group queue behind it. In a profile at saturation, about half of the handlers' work came through
  the mailbox. Queued tasks now run first, and the input follows at once.
- Lending a hot group's calls to other loops is gone. It was built when a call cost 6 µs, and its removal was not timed by itself.
- Busy time is measured by the wall clock, so a node that waits for processors spreads, which does not help it. Processor time would be worse: a loop
  that gets half a core would look half idle while it is full.
