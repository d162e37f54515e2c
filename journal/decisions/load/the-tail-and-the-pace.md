# What makes the tail of the wait

Status: partly replaced by [A loop for replication](a-loop-for-replication.md).

## The problem

[A quicker pace cut the median wait but not the p99](../../measurements/speed/where-a-wait-goes.md), because some turns took 7 to 16 ms for no known reason.

## Long turns

Every turn was logged beside Linux's scheduler events and the collector's log, at 24,000 and 28,000 orders a second on 16 cores. The table has both runs, and the turns are those of several paces.

| Turns of | On a processor | Waiting for one | Blocked |
|---|---|---|---|
| Under 2 ms | 98, 97% | 2, 2% | 0% |
| 4 to 7 ms | 86, 69% | 13, 30% | 1% |
| 7 to 12 ms | 65, 48% | 33, 50% | 2% |
| Over 12 ms | 52, 36% | 45, 62% | 3, 2% |

So locks, the disk and Shenandoah's pacing of allocation hardly count. A loop that waited was mostly behind another loop, and not behind the collector, the compilers or the store.
About three cores were idle at those moments. The machine's other 16 cores were full of other work, which may have stopped Linux from looking for an idle one.

**The rest is the collector, though its pauses take about 1 ms.** The lengths are means of a run at 24,000 a second, and the shares are of the five cycles that were traced.

| Phase | Length, ms | A loop works | Of the time, on a processor |
|---|---|---|---|
| None | | 57% | 59% |
| Marking | 28 | 81% | 71% |
| Weak roots and class unloading | 26 | 97% | 94% |
| Evacuation | 9 | 82% | 82% |
| Updating references | 12 | 78% | 72% |

The largest new item in the loops' profile is the barrier at the first entry of each compiled method, twice a cycle. Then come the barriers that copy objects.
At that rate a node collects for 1% of the time, and leaving those requests out moved the p99 only from 27.2 to 26.4 ms. By allocation, it is about 3% at 60,000 a second.
We infer that the p99 there is the wait during a cycle, and that a loop which is over about 60% busy falls behind in every one. That was not traced at full size.

## Loops and paces at full size

Settings took turns within one run of the headline set-up on 32 cores, ten seconds each, with clean audits. The host withheld 166 cores' seconds at 60,000, and 4 at 75,000.
Each cell has the loops' µs an order, then the median wait and the p99 of a usual second, in ms.

| Rate, and loops a node | Turns of 2 ms | Of 1 ms | Of 0.5 ms | Of 0.5 ms, with outcomes between seals |
|---|---|---|---|---|
| 60,000, three | 177; 20.6 / 96 | 185; 16.6 / 54 | 200; 15.0 / 52 | 205; 13.8 / 47 |
| 60,000, four | 198; 17.8 / 30 | 216; 14.6 / 30 | 230; 13.6 / 29 | 239; 11.7 / 33 |
| 60,000, five | 226; 15.2 / 26 | 245; 12.3 / 24 | 263; 12.4 / 27 | 269; 11.7 / 22 |
| 75,000, three | 180; 27.4 / 98 | 185; 23.9 / 88 | 187; 22.4 / 95 | 192; 22.5 / 71 |
| 75,000, four | 194; 20.2 / 46 | 209; 17.5 / 64 | 218; 16.5 / 63 | 228; 13.6 / 61 |
| 75,000, five | 211; 21.4 / 64 | 224; 16.6 / 53 | 228; 17.0 / 68 | 234; 13.9 / 63 |

The quicker turns also had seals every 3.8 and 3 ms, and early acknowledgements. The pace sets the median, slack sets the tail, and on a full machine a quick pace does harm.

## Decisions

**A node takes its fourth loop once its loops use 1.8 cores,** and not 2.25. At 60,000 a second that is the step from 96 ms to 30. It costs 12% of the loops' time between those two loads, and nothing outside them.
The run forced the number of loops, so the rule itself has not been timed. No setting was run alone, so no higher held rate is shown.

**The pace stays as it was.** Two changes were built and reverted, because no calm host was left to show that they cost nothing at the peak:

- "Run outcomes in the turns between seals". A beat brings 15 ms of answers at once, and their handlers run just before the requests'.
- "Keep the longest turns for loops that are short of time", so that turns reach 2 ms at 75% busy and not at 50%.

They are the next thing to time. A model of the loops, which matches the measured medians to about 1 ms at 24,000 a second, gives this for four loops that are 56% busy and collect every 3 s:

| In the model | Loops' time | Median / p99, ms |
|---|---|---|
| As it is | 1 | 15.8 / 24.6 |
| Outcomes between seals | 1.01 | 14.3 / 20.8 |
| Turns of 1.2 ms, and a seal every 3.5 | 1.09 | 12.6 / 21.1 |
| Both | 1.11 | 11.6 / 19.1 |

## What failed

| Tried | Result |
|---|---|
| The log's writer wakes the loops as a sync ends, and waits up to 0.5 ms for their entries before the next | We expected 2 ms. Commits were 0.1 ms quicker in a noisy run, and 0.6 ms in a model, where longer turns took it back. |
| Acknowledgements leave before the handlers of a seal | 0.3 to 0.8 ms for 2% in the model, so not kept |
| Short slices from Linux's scheduler, for the loops and the log's writer | A p99 of 63, 28 and 30 ms in place of 52, 29 and 27 |
| G1 with young generations of 48 and 160 MB | Pauses of 15 and 21 ms, eight and three times a second, on a starved host |
| No class unloading; eight collector threads and no pacing | Cycles of 119 and 152 ms against 155, in that same run. The barriers cost as much. |
| Pinning threads, to measure without the scheduler | Four cores were too few for all the others, and the cluster collapsed |

The trace, the knobs and the model are in the commit "Trace a loop's turns, and try paces, collectors and turns that follow the syncs".

## Fewer cycles

Cycles come as often as the heap fills. Of all that a node allocated, 21% was three copies of each entry: out of the frame, into the log's page, and out again for a checkpoint.
The third was 8%, and is gone, since an entry can now lie in a larger array. The log's buffers were 1%, and are now both reused. Neither was timed by itself.

## Outside the loops

No redesign was made here. These are µs an order on five nodes, from a profile at half size, with estimated floors.

| Work | Now | Floor | What the gap is |
|---|---|---|---|
| The log's writer | 12, and 6 at the peak | 1.5 for the bytes | The kernel's 0.2 ms for each sync. [Direct writes](../../measurements/speed/log-writer-cost.md) would save a fifth. |
| Applying entries | 7.5 | 3 | Five replicas each follow every effect's two steps. Only a new format would spare them. |
| Writing the store | 9.7 | 3 | Indexing takes 1.8, and nothing else more than 1 |

At 10 orders a second the profile was flat as well. The loops took 43%, a quarter of it in ticks, the control loop 13% and checkpoints 8%.
