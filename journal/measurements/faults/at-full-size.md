# Runs at full size on separate machines

Status: latest.

## The questions

Five nodes at the peak take nearly all of one 32-core machine, and 14 million orders on five nodes with their archive filled its disk. So only separate machines can say:

1. How soon five nodes serve after a restore of 14 million orders from a bucket, and how much a total loss at the peak loses.
2. Whether 15 nodes in three zones hold the peak for 30 minutes with the archive on and 100 million orders retained, through the loss and rebuilding of a zone.
3. How much five and twenty nodes take, and what growth from five to fifteen costs at the peak.
4. Whether 320 nodes of one replica each settle the peak through the loss of a zone.
5. Five machines then refused requests after a kill, as an earlier run had not. Are the hosts to blame, or the latest changes to admission and the balancer?

## The method

Every run had the headline's set-up and was not preloaded. Machines had 8 cores, were about 2 ms apart, and sent their traffic through tunnels that use those cores.
Their hosts were shared, and withheld up to half of a machine's time. **Every audit was clean.** The bucket was SeaweedFS, on machines of its own.

## 1. Restoring 14.8 million orders

Build `d537c35a`. All five nodes and their disks were destroyed at the peak.

| | Target | Measured |
|---|---|---|
| From the restore's start until every group serves | 5 minutes | 151 s. `semel restore` took 124 to 143 s of that, to read 8 GiB on each node. |
| Commands lost | 1 s | 89 ms, or 2,141 commands, which their clients sent again |
| Effects in doubt; sent again | | 440,499; 0 |

**The release took another 58 s, and ten tries.** Cold nodes took the peak and uploaded their first checkpoints at once, and many groups did not answer in time. The command now asks those again by itself.
Before the loss, five nodes with the archive had a p99 of 98 ms in a usual second, and refused 0.04% in one bad spell.

## 2. The real peak

Build `d537c35a`, 15 nodes in three zones, the archive on, and orders kept for 21 minutes, which makes 100 million. In 30 minutes it settled 145 million orders with 907 million calls, and **refused none.**
One zone was frozen at second 900, with 71 million orders stored. It was then killed, and started on empty disks at second 960.

| Seconds | State | A usual second's median and p99 wait, ms | Longest wait, ms |
|---|---|---|---|
| 30 to 900 | No fault | 23; 57 | 692 |
| 900 | The zone falls silent | | 631 |
| To 960 | It stays down | 27; 83 | 1,720 |
| To 1,140 | It is rebuilt | 23; 68 | 2,343 |
| To 1,830 | No fault; up to 22 GB a node | 22; 50 to 55 | 709 |

Every group was whole within three minutes. The p99 of the whole run was 97 ms, against a target of 50, and its dispatch p99 was 858 ms.
An order cost 268 to 287 µs before the fault and 282 to 295 after it, so a large store cost about 4%. The machines had more memory than data, however.

The 2.3 s came with the first group that a rebuilt node took. It refused 2,745 requests, since a take-over's grace stayed behind when the group moved to another loop.
We had guessed at missing key maps, but the store's readers had used no time. That is fixed under the simulator, and this run was not repeated. The 1.7 s was not traced.

## 3. Twenty nodes, and growth

Build `fb0739cc`, on hosts that took a third longer for a fixed loop than those above. Each step lasted about 30 s.

| Offered | Settled | Refused | A usual second's p99, ms |
|---|---|---|---|
| 80,000 | All | None | 123 |
| 160,000 | All | None | 172 |
| 200,000 | 198,000 | 202 requests | 653 |
| 240,000 | 237,000 | 0.75% | 1,745 |
| 280,000 | 274,000 | 1.5% | 2,966 |
| 320,000 | 301,000 | 5.3% | 7,864 |

Most machines were still a third idle at the end. At 200,000 the busiest group gets about 8,100 orders a second, which is all that [one loop can take](../speed/one-hot-group.md). So more machines cannot help until a group's keys run on several loops.

Growth from five nodes to fifteen ran on the same slow hosts, with build `971d4a8a`, just after two kills. It took 113 s at the peak. It refused 1.3% of the requests, and a usual second's p99 was 342 ms, against a target of 100.
The five were 70 to 95% busy before it began, so it came too late. Those two kills and returns had refused 1.5 to 5.8%, with waits of up to 15 s.

## 4. Nodes of one replica each

Build `fb0739cc`, with 320 nodes on those 20 machines. So each had half a core, and a heap of 1.2 GB. **That is too little, and the target is missed.**

| State | Settled of 80,000 | Refused |
|---|---|---|
| No fault | 76,700 | 3.5% |
| The 17 s around a zone's loss | 60,000 | 23% |
| The next 45 s | 67,800 | 14% |

An order cost over 1,100 µs. The loops took 35 cores, the logs' threads 13, the optimising compilers 12 and the control loops 11. With one replica a node, nothing shares a sync, a write or a compiled method.
Nodes began 191 hand-overs for want of processor time. Whether 320 whole machines would do is still open. A first try was stopped before its load began, since we had not allowed the four minutes that its start takes.

## 5. A kill and a return on five machines

Three sets of machines each ran three builds of `f64dcd91`, in different orders. One node was killed at the peak, as its cluster's first fault, and started 10 s later.

| Build | Longest wait at the kill, ms | At the return and for 55 s | Refused |
|---|---|---|---|
| As it is | 453, 676, 504 | 387, 334, 387 | None |
| Without the two latest changes to admission | 375, 438, 13,238 | 3,211, 350, 8,847 | One request; none; 1.8% |
| Without those, the balancer's and the take-over's | 864, 305, 516 | 631, 281, 494 | None |

We had suspected those changes, and these runs do not blame them. Both bad runs had a node whose host withheld 35% of its time, and one was refusing before the kill. So they do not show that the changes help, either.
**Five such machines have no room for a slow one at the peak:** it kept its 13 to 15 groups.
