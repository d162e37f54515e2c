# Trouble that every node shares moves no group

Status: in force.

## The problem

When a whole machine was short of CPU at the peak, views changed 12 to 19 times in 40 s, all "to spread the load". Each take-over added work, 4 to 9% of orders were refused, and waits reached 13 s.
A cold start at half size shows the same: 14 hand-overs in 32 s, and one node got four groups in 6 s and then gave three back. Likewise one hiccup of a disk that all nodes shared moved 13 groups.

## The causes, and the changes

| Cause | Change |
|---|---|
| A node that refused reported itself as 100% busy. Its peers reported their work over all their loops, half of which stay unused when processors are short. So equal nodes were 45 points apart. | Every node reports what it measures. Refusing only lets a node look for relief. |
| A target counted as having room if it had refused nothing for 100 ms | Each 100 ms in which its requests, calls or outcomes are 50 ms late keeps groups from it for 400 ms more, up to 5 s. The rule for moves between two nodes that refuse is gone: they cannot raise goodput. |
| A stuck node fled if no peer's sync was late at that instant, which is true of the last disk to recover | Its sync must have taken three times as long as any peer's was late beside it, as in [the probe's other rule](one-probe.md). |
| Peers heard of a late sync only with the next heartbeat | It is sent at once. |

Heartbeats keep their format: a node that is behind says that it is not `stable`.

The first change left a node with few cores without relief, so [lasting lateness now counts as 100%](full-by-lateness.md).

## Not built

| | Why |
|---|---|
| Dividing the busy share by the share of time with a processor | On a crowded machine a trickle would look full, and groups would never spread. |
| Counting unused loops only while processors are plentiful | Two nodes on either side of that threshold would again be 45 points apart. |
| A shorter rest | The rest bounds flapping. The fault was the false alarm before it. |

## What it gains

| View changes in `SharedTroubleScriptsTest` | Before | After |
|---|---|---|
| 15 s in which every node is behind, and one after another is spared | 7 | 0 |
| Ten stalls of every disk, which end up to 180 ms apart | 11 | 0 |

At 33,000 orders a second on 16 cores that were short throughout, one run of each build made 21 hand-overs before, and 2 after. Both refused many orders, and the host differed too much between them to compare that.

A first test had two groups a node, and passed before the change too: no move of half a node's load is ever worth it.

## What it costs

A move that would help after a general overload now comes up to 5 s later, and none is made during it. In one run each of `overload`, refusals ended 1 s after the load fell before, and **8 s** after; 2 are allowed.
The load then is about 95% of the capacity. Both builds moved the same group, the old one before the overload and the new one 14 s after it. A shorter proof was not tried.
