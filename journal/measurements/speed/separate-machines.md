# On separate machines

Status: superseded by [Groups that went round the cluster, and five machines that do not hold the peak](five-machines.md).

One machine cannot show real power loss, a real partition, or whether more machines add capacity.
These are runs of `bin/larkfield node`, `services`, `load` and `audit` on virtual machines, as
[the lab](../../../testing/lab.md#across-machines) describes. **Every audit was clean, and no effect in doubt was sent again.**
The [latest runs](#the-latest-runs) come first. The [earlier ones](#earlier-runs) had older code and other machines, so the
two do not show what the code gained.

## The latest runs

**Five machines held the peak for 3 minutes, once. They settled it for 30 with nothing refused, but at a p99 of 97 ms.
Growing from five to ten met its target. No run of ten or twenty held its rate.**

The machines were AMD EPYC (family 26) with 8 cores and 32 GiB. Their traffic went through software tunnels, with a
round trip of about 2 ms. Steal time averaged under 1% on every node's machine. Runs had 64 groups, syncs of at least 2 ms, a 30 s warm-up and no TLS. Unless
it says otherwise they lasted 180 s, with 60 s of retention and no preload. Load and services had machines of their own, and
one in 100 of the retained orders was read back. Every run made is listed.

**The machines seem to have slowed during the hour.** The runs on cc725ad came first. Between two like runs at peak on the same machines, the nodes' CPU
rose by 25%, and that of the load and the services, whose code had not changed, by about 20%. We take it for other work on their hosts. The commit changed
too, and the older one was not run again, so a share of the code is not ruled out.

### The network pauses

The first runs had waits of 0.3 to 1.6 s on machines that were two thirds idle. We suspected the collector or a disk. In two runs
with both watched, no safepoint took over 6 ms and no sync over 80. From those runs on, bar that of twenty, each machine also sent every other a UDP datagram each
40 ms, outside Semel. Those went missing between single pairs of machines for up to 1.5 s, up to 28 times in three minutes. Short of overload, most
waits above 300 ms fell into such a gap. Whether the load itself brings them on is not known. A pause that cuts a node off from its peers moves its groups, as it
should, and a run with such a view change does not count as held.

### Rates

| Nodes | Load + service machines | Commit | `--rate` | Settled/s | Refused | Wait p50 / p99 / p99.9, ms | CPU, µs an order | A node's machine busy | Held |
|---|---|---|---|---|---|---|---|---|---|
| 5 | 1 + 1 | cc725ad | 40,000 | 39,986 | 0 | 11.1 / 15.5 / 39 | 159 | 24 to 31% | yes |
| 5 | 1 + 1 | cc725ad | 60,000 | 59,982 | 0 | 11.6 / 16.9 / 1,047 | 141 | 33 to 36% | no: one node was taken for down once |
| 5 | 1 + 1 | cc725ad | 80,000 | 79,995 | 0 | 12.5 / 19.7 / 40 | 136 | 39 to 44% | yes |
| 5 | 1 + 1 | cc725ad | 100,000 | 99,998 | 0 | 13.3 / 29.3 / 382 | 137 | 46 to 52% | no: p99 |
| 5, one down | 1 + 1 | a0be12b | 80,000 | 79,835 | 0.20% | 27.6 / 635 / 5,870 | 208 | 67 to 74% | no |
| 10 | 1 + 2 | a0be12b | 100,000 | 99,997 | 0 | 17.0 / 47.2 / 100 | 255 | 44 to 62% | no: p99 |
| 10 | 2 + 2 | a0be12b | 120,000 | 119,959 | 0 | 15.0 / 29.1 / 64 | 212 | 44 to 58% | no: p99 |
| 10 | 2 + 2 | a0be12b | 160,000 | 159,890 | 48 requests | 16.3 / 104 / 2,388 | 183 | 48 to 67% | no: p99 |
| 20 | 3 + 3 | a0be12b | 256,000 | 255,374 | 0.027% | 22.2 / 151 / 1,438 | 214 | 43 to 64% | no |

Ten machines ran from the highest rate down, so the lowest came last, and did worse than 120,000. Twenty settled 99.8% of 3.2 times what five held,
but **the target is a held rate, and is missed.** Their service machines were 67 to 76% busy. No lower rate was tried on twenty.

**The balancer can overload a slow machine.** At 160,000, one machine was 77 to 93% busy for 16 s, and some waits reached the deadline of 20 s. It
eased after that node had given up two groups. 43 s later three neighbours each handed it one, and waits of seconds came back. Our guess is that one of its loops
was full. That does not count as [strain](../../decisions/cluster/hand-overs.md#the-second-round), and load is measured in commands. This is not fixed.

### The peak for half an hour

Five nodes on a0be12b, with 9 million preloaded customers and 175 s of retention, which is 14 million orders (seed 2032). They were other machines
than those above, and kept their data on the main disk.

| | |
|---|---|
| Settled/s, refused | 80,004, none |
| Wait p50 / p99 / p99.9 / longest, ms | 16.2 / 97 / 173 / 4,596 |
| p99 of each five minutes, ms | 45, 89, 100, 99, 113, 103 |
| Dispatch p99, ms | 104 |
| CPU, bytes to a backup | 217 µs and 556 an order |
| A node's machine busy | 55 to 66% |
| Any node's most log / disk / memory, MB | 402 / 8,421 / 5,586 |
| View changes that were not hand-overs | 13, all in one pause of the network of 0.5 s |
| Audited | 145,342,809 orders, 907,027,622 calls |

**It did not hold:** both p99s are over their limits, and views changed. Even its first five minutes were worse than the short run that held, which had a third
of the retention and no preload. How much of that is the larger state, and how much the machines, was not separated. The waits of 3 to 4.6 s came in two spells of
three seconds, with no pause of the network beside them, and were not traced.

### Five become ten

`semel nodes add` for five idle nodes, 40 s after the warm-up, at 40,000 orders/s on cc725ad. The first run lasted 180 s and the others 120.
The move is the time that the command took, rounded out to whole seconds. Its p99 is of all requests scheduled in those seconds: the
audit's histograms for them, which are exact to 1%, were written out and added.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Seed | 1752 | 5753 | 6754 |
| Time to move 160 replicas | 52 s | 57 s | 61 s |
| **p99 during the move**, ms | **16.9** | **17.7** | **18.4** |
| Its median / worst second, ms | 16.5 / 963 | 17.2 / 342 | 17.9 / 31 |
| Longest wait during the move, ms | 1,040 | 518 | 416 |
| p99 of the 40 s before, ms | 15.7 | 53.5 | 16.6 |
| Its median / worst second, ms | 15.7 / 17 | 16.1 / 528 | 16.6 / 19 |
| Longest wait before, ms | 33 | 582 | 31 |
| Refused | 0 | 0 | 0 |

**The target of 50 ms is met over the move, but not in each second of it.** Run 2's bad seconds, before and during, were pauses of
the network. Run 1 had no datagrams to tell by; it had like seconds after the move too, and twice a node was then taken for down. Run 3's 416 ms had no
pause beside it. It came 11 s into the move, while newcomers were being handed primaries.

### Faults under load

Five nodes, for 190 s. Each fault befell another node for 15 s, with 30 s or more between them. The slow disk was capped at 20 operations a second.
The cells give the longest wait in ms. For the disk that is while the cap lasted, and for the others in the two seconds from the signal.

| | 40,000/s, cc725ad | 80,000/s, cc725ad | 80,000/s, a0be12b, slower machines | Target at peak |
|---|---|---|---|---|
| Slow disk | 189 | 502, in a pause of the network of 605 | 268 | 250 |
| SIGTERM | 48 | 63 | 200 | 150 |
| Killed | 178 | 309 | 13,631, already overloaded | 1,000 |
| Whole run: p99 / longest wait | 17.4 / 1,672, in a pause | 62 / 652, in a pause | 241 / 18,629 | |
| Refused | 0 | 0 | 0.07% | |
| CPU, µs an order | 188 | 155 | 193 | |

The slow node began to hand over 0.13 to 0.15 s after the cap, where it used to take 1.7 s. **At peak the slow disk missed its target in both runs, and the other two met theirs only
in the first.** In the second, refusals began 7 s before the kill. The node that had been stopped led nothing until 45 s after its restart, and the other four could not
carry the peak for that long.

## Earlier runs

These were single runs. Five machines settled the peak for 20 minutes, but far outside the 25 ms limit and with
nothing to spare for a fault. They held 20,000 orders/s.

The machines were AMD EPYC with 4 GiB a core, and 8 cores except where it says otherwise. Their traffic
went through software tunnels, with a round trip of 2 ms or more, and the median wait was 13 ms even at
10,000 orders/s. At peak a node's process used 4.1 cores and its machine 5.6. Processors can differ by a
factor of 2 between such machines, and the rows below ran on different ones. Runs had 64 groups, syncs of
at least 2 ms, a 30 s warm-up and no TLS. Load and services were on other machines than the nodes.

### Thirty minutes

Five nodes, 9 million preloaded customers, and a retention of 14 million orders.

| | Peak, with the larger filters (below) | 55,000/s, without them |
|---|---|---|
| Commit, seed, retention | 34c8d6b and that change, 1810, 175 s | fc370ce, 1806, 255 s |
| Settled/s, refused | 77,005, 3.7% | 54,517, 0.87% |
| Wait p50 / p99, ms | 32 / 3,756 | 25 / 3,158 |
| With all five up: settled/s, refused | 79,923, 0.13%, for 20 minutes | 54,877, 0.27%, for 10 minutes |
| The same: p50 / p99 of the median second, ms | 27 / 188 | 23 / 132 |
| With one killed: settled/s, refused | 73,466, 10%, for 2 minutes | 54,784, 0.55%, for 5 minutes |
| After its restart: settled/s | 70,607 | 54,646, then 53,337 |
| Until it had caught up | Not quite, after 8 minutes | 584 s |
| Log written by a node | 75,000 MiB | 54,000 MiB |
| One node's most disk in each five minutes, MiB | 8,045; 8,114; 8,051; 8,595; 8,114; 8,549 | 7,763; 9,180; 9,172; 10,657; 10,671; 9,371 |
| Any node's most log / disk / memory, MB | 805 / 11,129 / 5,764 | 314 / 12,383 / 5,798 |
| View changes that were neither a hand-over nor the kill | 69 | 0 |
| Orders audited | 139,956,832 | 99,049,619 |

**Disk use levels off and the log stays bounded. Neither run held**, and catching up under load is far too slow.

At peak no view changed falsely in the first 20 minutes. The 69 came in three bursts while one node was down or
catching up: each time all the others took one overloaded node for down, so its groups moved. That machine's CPU use dipped
at the same moment, so it or its tunnel may really have stalled; the cause was not found.

**The first attempt found a cliff.** On fc370ce the peak settled for 150 s and then fell to 65,000 orders/s; it was
stopped, unaudited. Look-ups in RocksDB's cache, on the event loops, had grown from under 7% of the process to 19%,
most of it in Bloom filters. The first guesses were too many uncompacted files, and compaction starved by a low
priority; its threads had the normal one. By arithmetic, a day's orders need more than the 192 MiB that the
[key filters](../../decisions/storage/state-store.md) were allowed, and without its filter an absent key probes every file. With 512 MiB and no
other change to a node, those look-ups stayed at 5% and the peak went on settling. No run with 60 s of retention could have
shown it. The same cliff must lie somewhere near 35 million retained orders a node; that was not measured.

### More machines

180 s a run, 60 s of retention, no preload. A lab of "1" ran load and services on one machine.

| Nodes | Load + service machines | Commit | `--rate` | Settled/s | Refused | Wait p50 / p99, ms | CPU, µs an order | Held |
|---|---|---|---|---|---|---|---|---|
| 5 | 1 | fc370ce | 20,000 | 20,001 | 0 | 14.3 / 21.4 | 467 | yes |
| 5 | 1 | 293d445 | 25,000 | 25,002 | 0 | 16.2 / 27.7 | 437 | no |
| 5 | 1 | fc370ce | 30,000 | 30,022 | 0 | 16.4 / 29.5 | 373 | no |
| 5 | 1 + 1 | fc370ce | 40,000 | 39,991 | 0 | 17.6 / 42.5 | 381 | no |
| 5, one down | 1 | fc370ce | 15,000 | 15,008 | 0 | 14.2 / 23.6 | 600 | yes |
| 5, one down | 1 + 3 | 293d445 | 60,000 | 59,992 | 0 | 23.2 / 155 | 260 | no |
| 10 | 1 | 293d445 | 30,000 | 29,989 | 0 | 20.1 / 239 | 573 | no |
| 10 | 1 + 2 | 293d445 | 40,000 | 40,010 | 0 | 14.9 / 26.2 | 495 | no |
| 10 | 2 + 3 | 293d445 | 150,000 | 149,521 | 0.29% | 29.6 / 4,919 | 258 | no |
| 20 | 3 + 5 | 34c8d6b with the larger filters | 200,000 | 200,015 | 0 | 24.7 / 113 | 294 | no |

Why ten nodes did so badly at 30,000 is not known; the one lab machine is the suspect. Three more runs, on fc370ce, climbed
in steps of 25 to 45 s. Each cell has the settled rate and the p99 of the median second, in ms.

| Nodes | Steps |
|---|---|
| 5 | 10,000: 18; 15,000: 20; 20,000: 20; 30,000: 22 |
| 10 | 40,000: 23; 60,000: 25; 80,000: 28; 120,000: 58; 160,000: 313; 182,000 of 200,000 offered |
| 20 | 60,000: 34; 80,000: 34; 120,000: 43; 180,000: 107; 234,000 of 240,000 offered; 283,000 of 300,000 |

So what settles grows from about 80,000 to 160,000 and 283,000, which is 3.5 times for four times the machines. Twenty refuse
some orders from 240,000 on, while their machines have CPU left; the busiest group, which has one event loop, would then get about
9,600 a second. **No run of ten or twenty held its rate,** so the target of 3.2 times the held rate is not shown.

### Growing from five to ten

At 40,000 orders/s, on 293d445, `semel nodes add` moved 160 replicas in 43 s. Nothing was refused. The p99 of the whole 180 s was
38.7 ms, against a target of 50. During the move, the median second had a p99 of 43 ms and the worst 99 ms, and the
longest wait was 414 ms; before it they were 37, 87 and 204.

### Faults on five

On 293d445, with 60 s of retention. Each fault befell another node and lasted 15 s, with 30 s or more between them. The slow disk was
capped at 20 operations a second.

| Fault | At 40,000/s: longest wait, ms | At 80,000/s: settled/s | Refused |
|---|---|---|---|
| None | 180 | 79,805 | 0 |
| Killed | 352 | 74,394 | 7% |
| Power loss | 664 | 49,048 | 44% |
| Cut off from everything | 573 | 52,759 | 44% |
| Slow disk | 2,818 | 52,140 | 45% |
| Back with an empty disk | 3,064 | 69,550 | 16% |
| Refused in the whole run | 0 | | 16.4% |
| Orders audited | 12,668,572 | 23,935,212 | |

At 40,000/s the killed node had caught up 15 s after its restart, and the empty one after 70 s. The one that lost power had
56 of its 64 groups after 32 s, when the next fault came. The slow node began to hand over 1.7 s after the cap, so the target
of 250 ms is missed. Why the empty disk cost one wait of 3 s was not looked into.

At peak, four nodes cannot carry the load, and a returning node does not catch up before the next fault, so the faults overlap and
every wait misses its target. The empty node had 42 of its 64 groups after two minutes, when the load ended.

### 320 nodes

64 groups of five, one replica a node, in three zones, on eb3801b. Of 320 two-core machines asked for, 244
came, so 76 of them ran two nodes, of different groups. A node had one loop and a 1.5 GB heap, 256 MB of it
young. Founding took 19 s. One run offered the peak for 270 s, after a warm-up of 75 s (seed 320).

**It settled 79,487 orders/s through every fault, with a clean audit of 24,699,380 orders. It did not hold.**

| In turn | Seconds | Settled/s | Refused | View changes | Wait p50 / p99, ms |
|---|---|---|---|---|---|
| No fault | 53 | 78,860 | 1.2% | 1 | 32 / 19,005 |
| 25 machines (35 nodes, at most two a group) cut off from everything | 26 | 80,137 | 0.9% | 8 | 32 / 6,750 |
| Healed | 40 | 79,235 | 0.9% | 0 | 33 / 14,451 |
| A zone (107 nodes) loses power | 30 | 77,757 | 3.3% | 22 | 34 / 7,946 |
| It starts again | 26 | 80,583 | 0 | 0 | 29 / 197 |
| No fault | 34 | 80,001 | 0 | 0 | 28 / 99 |
| Five disks capped at 20 operations a second | 41 | 79,924 | 0.01% | 4 | 26 / 276 |
| Healed | 20 | 80,195 | 0 | 0 | 24 / 83 |

Waits are those of the median second; refusals are requests as a share of the orders. 177,166 effects were in
doubt, each take-over closed its own within 3.9 s, and none was sent again.

The early refusals probably come from the doubling up: the two busiest machines then each carried two primaries.
Placement takes every node for a machine of its own. But it shows a real gap, which is not fixed: **a node that is
short of CPU keeps its only primary**, however idle its backups are, since the balancer compares commands.

With one group a node, little can be batched, and packets are the cost. A typical primary's process used 0.46 of a
core and its machine 1.2, tunnels included; a backup's 0.20 and 0.44. An order cost all nodes 1,081 µs. On machines of one
core, one group of five did not keep up with 1,500 orders/s (2.2% refused), so the peak needs two.

#### The cost of an idle node

| Nodes | Where | Bytes/s to peers | Control loop, % of a core | Event loop, % of a core |
|---|---|---|---|---|
| 5 | One machine | 6,954 | 3.8 | 2.5 |
| 60 | One machine | 6,466 | 2.7 | 1.8 |
| 320 | Two-core machines, a backup | 7,192 | 3.8 | 2.0 |

These are medians, with one replica a node. Only the status document grew with the cluster: it listed every node, so it was
1,083 bytes at 5 nodes and 5,746 at 60, and `semel status` read the square of that. It now lists a node's neighbours.

### The first runs

These came before most of the [work on speed](speed.md). No customers were preloaded.

#### Rates

Nodes had 8 cores, and retention was 60 s. One in 10 to 100 of the retained orders was read back.

| Nodes | Load + service machines | Commit | `--rate` | `--duration` | Settled/s | Refused | Wait p50 / p99, ms | CPU, µs an order | Bytes to a backup | Held |
|---|---|---|---|---|---|---|---|---|---|---|
| 5 | 1 + 1 | 8291f5c | 7,500 | 180 | 7,494 | 0 | 12.0 / 17.7 | 837 | 802 | yes |
| 5 | 1 + 1 | 8291f5c | 15,000 | 180 | 14,995 | 0 | 13.6 / 28.2 | 578 | 676 | no: p99 |
| 5 | 1 + 3 | c9a9305 | 40,000 | 40 | 39,988 | 0 | 16.9 / 58.1 | 350 | 578 | no: p99 |
| 5, then 4 | 2 + 5 | 8291f5c | 80,000 | 150 | 58,219 | 25% | 69.5 / 19,956 | 255 | 511 | no |
| 10 | 1 + 3 | 8291f5c | 80,000 | 120 | 79,955 | 0 | 15.4 / 38.7 | 288 | 569 | no: p99 |
| 20 | 1 + 4 | ebe6b5a | 48,000 | 90 | 47,949 | 0 | 16.3 / 35.3 | 549 | 620 | no: p99 |
| 20 | 1 + 4 | ebe6b5a | 120,000 | 90 | 120,119 | 0 | 20.7 / 65.9 | 320 | 562 | no: p99 |

The first two rows ran on different machines. No node used more than 4.4 GB of memory or 760 MB of log.

Offered the peak, five nodes settled 72,000 orders/s for 30 s, 58,000 for the next 60 s, and 51,000
once one was killed. The busiest machine was at 93% CPU, and its median young collection took 28 ms.
In one sample, a node's two store writers took 0.6 to 1.4 cores. Why the rate fell was not profiled.
The ceilings of ten and twenty nodes were not found, nor a rate that they hold.

#### Faults

The longest wait of any request, in ms. A power loss drops the writes that were not synced. The slow
disk was capped at 20 operations a second, reads included.

| Fault | Five 2-core nodes, 3,000/s, c110ce9 | The same, c9a9305 | Ten 8-core nodes in three zones, 80,000/s, ebe6b5a |
|---|---|---|---|
| Two killed | 708 | 518 | |
| One loses power | 1,073, then refusals | 516 | 501 |
| Two against three | 647 | 495 | |
| A zone of three is cut off | | | 794 |
| One paused for 10 s | 1,466, then refusals | 358 | |
| One slow disk | hidden by the refusals | 425 | 2,015 |
| Hand-overs to nodes that have returned | 270 | 4,046 | 440 |
| All lose power | refusals | refusals | |
| Refused in the whole run | 3.5% | 0.88% | 0 |
| Orders audited | 744,341 | 763,502 | 15,734,978 |

The small runs had seed 1511, lasted 240 s, and read every order back. The large one had seed 1542,
lasted 180 s and settled 80,002 orders/s throughout its faults; 633,774 effects were in doubt, and
those of each take-over closed within 3.9 s.

Three things missed their targets:

- **A slow disk** should cost 250 ms. At peak, the node began to hand over 1.6 s after the cap.
- **A hand-over** should cost 150 ms. The 4 s came when two restarted 2-core nodes took 24 groups in
  5 s. Code that is not yet compiled is the guess.
- **After all five lost power**, orders were answered again in 5 s, but the nodes stayed at 81 to 99%
  CPU and had not caught up when the load ended 27 s later. About 15% of the orders of the first 20 s
  ran into their deadline.

#### What they found

**A node with many primaries never gave any away.** In the first fault run, refusals outlasted each
fault by many seconds while the median wait stayed near 20 ms. The first guess was the client's retry
budget. The logs showed one node leading 26, then 30, 36 and 49 of the 64 groups, while the others
traded among themselves. The balancer wanted a single move to cut the giver's load by 6%, which no
group can do among 17 or more like it. Now the receiver has to stay 6% below what the giver had. With
the same faults and seed, primaries evened out in seconds, and nothing was refused before the last fault.
That build also had a few other changes, to admission and timeouts among them.

**The lab stalled itself.** A heap that grows is slow on these machines. With growing heaps in the
services and the load, five nodes offered 80,000/s settled 69,642 over 60 s (a4b32d5), with waits of
seconds from 45,000/s on. With only the load's heap growing, 40,000/s had 22% refused (c9a9305). With
that heap fixed at 8 GB and touched beforehand, a third service machine, and huge pages for shared
memory, the same seed had none. All later runs used these heaps.

## Not measured

320 nodes on as many machines; five nodes at peak with two down; TLS; a rate that ten or twenty hold; any rate repeated for its range.
On the latest code: power loss, partitions, an empty disk and the time to catch up.
