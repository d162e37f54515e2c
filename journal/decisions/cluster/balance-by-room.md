# Balance by room

Status: replaced by [One probe, and no estimate of capacity](one-probe.md).

## The problem

The [earlier balancer](balance-by-loop-time.md) raised load over capacity to the eighth power. That magnified noise, so it had two exceptions:
while most nodes were full it ignored capacities, and it took a node that led little to be as fast as the giver. `starved-node` missed its 3 s, and the last
minute of a drain had many hand-overs. We logged each node's cores, lag, load and capacity ten times a second.

All figures are from single runs, with five nodes and the lab on 16 cores of a machine whose other half was busy.

## A starved node

At 20,000 orders a second its groups were elsewhere after **25.5 s**. They had failed over within 5 s, and the trace showed why they came back.

1. Its peers were full, so capacities were ignored. It led nothing, so they gave it a group about every 600 ms, while it reported a capacity of 20 to 200 requests a second.
2. It counted as starved only at four times its peers' lag. Theirs was 3 to 8 ms and its own 8 to 17, so the judgement came and went.

| Change | Result |
|---|---|
| No move may leave its target further over its capacity than the giver is. A full node is also starved if its capacity is under a quarter of its peers'. | 3.06 s, with 24 groups to move. It got none back. The two were not measured apart. |
| The comparison of capacities, without "full" | **Wrong.** With a trickle of requests a primary's loop works four times as much as a backup's, so its capacity looks low. A scripted test caught it. |
| The same, without "its lag is long" | **Wrong.** Among five cold nodes, one dipped to 0.89 cores with a lag of 1.8 ms, and gave up 12 groups. Capacities there varied tenfold within a second. |
| The same, against the capacity that peers claim | **Wrong.** On a machine with ten runnable threads to a core, at 100 orders a second, nodes kept taking turns to give up their groups. A nearly idle peer's capacity is a far extrapolation. It is now compared with what the peers serve, which makes "full" needless. |
| It reports no capacity for 15 s | In the run above it looked idle once it led nothing, and reported 40,000 a second. No group went to it, but nothing would have stopped an overloaded peer. |

A later run at 8,000 a second reported 5.6 s, where the node's own trace showed under 3. The scenario asked for a cluster status, which waits for the starved node.
It now asks the other nodes to answer for the groups. The p99 afterwards was 815 and 1,090 ms in these runs, against a claim of 50. Waits were as long before the fault, since the nodes were still
compiling. One request in a hundred is also sent to the starved node on purpose.

**The claim is still missed.** With the final rule, at 5,000 a second on a slow host, the groups took 16 s to move. Every node lagged, and waits were over a second before the fault, so the starved
node stood out in neither way. No run has had warm peers with time to spare. What would tell it from busy peers directly is the cores that each gets for each busy loop, which heartbeats do not carry.

## The tail of a drain

A drain takes its loop's idle time, and the meter charged that time to the requests. So a draining node's capacity was about whatever it was offered.
While all nodes drained, the first exception hid this. Once three had finished, the others looked overloaded and shed their groups, which came back later.

A first run, in which all nodes finished together, moved nothing. So we made two nodes' calls 25 µs dearer. The outage lasted 62 s at 10,000 orders a second, on one loop
a node, and the drain ran beside 2,000.

| | A slow node's capacity, offered 520 a second | Hand-overs after the load fell |
|---|---|---|
| Only requests count as work | 430 to 500 | 7, and 2 more to come back |
| **A call for a backlog counts as one request** | 1,900 to 2,800 | 1 |

| Not built | Why |
|---|---|
| Hold the last capacity while a drain runs | A drain can last for many minutes, in which a node may be starved. |
| Charge a move for old effects too | A group that has finished its own drain would still move, and nothing would be balanced during a long outage. |

## One cost

A node either has room for a group or has none. The group costs the node's load, and a hundred times its own weight more where there is no room.
A move must save more than 6% of that. No rule looks at how many nodes are full.

| Case | What follows |
|---|---|
| Both have room | Loads even out, one group at a time |
| Only the target has | The giver sheds all that it must, in one plan |
| Only the giver has | Nothing moves. This is also how a node that was lately unwell or full is spared. |
| Neither has | Groups move only across a difference of about six. A node with 41 of 64 sheds 19 in one plan, where it used to move one at a time. |

The second exception came from the meter too. It counted a node's work as a backup as 400 requests a second, whatever the load. That work now counts as a quarter of
a peer's requests. The quarter is an estimate, which we did not measure.

A cold node still differs between the two kinds of move. One that must be made spares it. One that can wait may take it a group past what it is warm for, since nothing else warms it up.

## Busy time

`PacedLoop` alone measures it. `LoopPlacement` averages it over 500 ms, and the capacity now comes from that average. The pace of turns keeps its own window of 50 ms,
as it is in another module and must follow a burst. `Admission` keeps no average: it sets idle time against lateness.

## Length

Moving the thresholds into `Policy` made the product longer, by more than the removed rules saved.
