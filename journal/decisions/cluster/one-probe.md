# One probe, and no estimate of capacity

Status: in force.

## The problem

[Balance by room](balance-by-room.md) estimated each node's capacity in three ways. An idle node's was a guess, so a hot group toured the nodes. A node counted as full at 80%, so 30 s at the peak had 17 to 34 hand-overs.
Yet a starved node kept its groups for 8 s, a node 500 ms away kept them for good, and five gaps of 400 ms made 69 view changes.

## Three delays, one rule

`DelayProbe` times a wait for a processor, the disk, and a round trip to the nearest majority. A node leaves if one of them is long, and three times its peers' median. Hung reads and stuck checkpoints are now samples of the disk's delay.

| Signal for the processor | |
|---|---|
| The control loop's lateness alone | The earlier one. In a trace of `starved-node` most samples were under 0.2 ms, because Linux favours a thread that sleeps. |
| The time that a task takes to get through a loop | Not built. A hot group makes it long anywhere. |
| That, less the loop's processor time | Not built. A handler that blocks would look the same. |
| The share of their time that the loops spend in the run queue | Not built. It grows with the load, so on a crowded machine it would follow the hot group. |
| **The loops' mean wait in the run queue, or that lateness if it is more** | 13 to 27 ms on the starved node, and 2 to 7 once it led nothing. Nodes that shared 16 nearly full cores had mostly under 1.5 ms. |

Other systems than Linux have only the lateness. The mean is geometric. In the simulator a node that runs a quarter of the time is only three times as late, on average, as peers that run three quarters, and the old rule missed it.
Giving a late tick no more weight than a punctual one was wrong: the mean then rose four times too slowly, and a freeze of 500 ms among starved nodes changed views.

In `starved-node` the groups were served elsewhere after **2.1 s**, and the p99 afterwards was 23 ms. That is one run on 16 cores.
The factor was four at first. With over four runnable threads to a core, the starved node waited 20 ms and did not stand out, so it is now three.

**Three reasons stay outside the probe.** A full disk and an unreachable destination are facts and no delays. Lost large packets would need padded probes, ten times an idle node's traffic, so only leading shows them still.

A distant node gives its groups away but counts as ready. Otherwise a rolling restart would wait for ever at a node that was put far away on purpose.

## Balance

Nodes that are well share the offered load. A node over 85% busy also gives a group to one that would stay 25 points below it, and then rests, or a slower machine would draw the group back.
A group that is most of its node's load never moves to spread load. A cold node gets the giver's lightest group, one at a time.

## Gaps

A link's timeout is half as long again as its second longest gap of the last minute, between 300 ms and 1.4 s. The longest would let one pause slow down the next real fail-over.
A node that most peers take for dead twice in a minute rests. In the simulator, the first two pauses of 400 ms change views, and later ones do not.

A seed found another kind of flapping. Only heartbeats passed between a node and most of its peers. The one peer that it reached handed it a group every 5 s, and each time the group was down for 4 s. A node now also rests when a view that it was to lead times out.

The timeout used to grow with the silent node's own lag too. That only kept groups on a starved node, so now the observer's lag alone counts.
