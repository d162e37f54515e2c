# Balance by loop time, and health by comparison

Status: replaced by [Balance by room](balance-by-room.md) and [One probe, and no estimate of capacity](one-probe.md).

## The problem

The [first balancer](hand-overs.md) compared the commands that nodes *served*. A node that a neighbour had left under one core served few,
so it looked like the emptiest, and kept its groups while it refused a fifth of all orders. Ceilings, calm looks, handicaps and scores had been
added to it one fault at a time, and the simulator reached none of them, because its tasks took no time.

## What replaced it

A node reports what its groups are *offered*, and a capacity: the rate at which its loops would be 80% busy, by the clock. One cost, load
times a steep function of load over capacity, chooses every move. A cold node has less capacity until it has served, and a node that
is stopping, drained or unwell gives up everything. A disk is slow only if it is four times as slow as the peers' median, so only a minority can flee.

The cost has [since been replaced](balance-by-room.md).

## Old rules that had to come back

| Rule | What happened without it |
|---|---|
| When most nodes are full, move only to one with half the load | On a machine with six runnable threads to a core, ten groups were handed over 70 times in 80 s. Whichever node had last been idle for a moment drew them all. |
| Leave at once when a sync and a read are both stuck | Not removed, since it had taken a wait of 2.8 s to 189 ms. It needed a sync to be under way, so a late read now causes one. |
| No optional moves while a disk is slow | Not removed. It keeps a slow disk from changing any views but its own node's. |

## Telling that a node is starved

| Signal | Result |
|---|---|
| The worker loops' lag | Not built. A hot group makes it long on any node, and would go round the cluster for ever. |
| Loop time alone | In the simulator, a node that is too slow sheds a group every 3 to 4 s. That is kept for nodes that are merely slow. |
| The control loop's mean lag, over 4 ms | **Our wrong guess.** Beside eight busy loops on one core, a thread that mostly sleeps waited 1.9 to 2.3 ms on Linux 6.18. On a busy virtual machine, `starved-node` took 21 s. |
| **Over a third of its ticks late, while the process uses under one core, and four times the peers' lag** | Chosen. With three busy loops at 100 orders a second, one run moved the groups in 1.9 s. Another kept them, with no wait over 16 ms. |

Ticks at a fixed period hid starvation from two simulated nodes of five, whose ticks all fell in the quarter of each 20 ms in which they ran. A
container's processor quota has a fixed period too, so the heartbeats' period now varies.

## Five cold nodes on one small machine

Five nodes, five services and the load shared eight virtual cores, and 12,000 orders a second were offered from the first second. These are single runs of 70 s.

| | View changes that were not hand-overs | Hand-overs | Settles about 10,000 a second from |
|---|---|---|---|
| 300 ms of silence means down | 86 | 110 | 57 s |
| **Longer while either node lags** | 25 | 70 | 66 s |

Neither stayed at a few hundred a second, as the learnt limit had. **Both settled almost nothing for the first 25 to 35 s.** The nodes' compilers took
220 and 250 s of the machine's 560, and waits exceeded the client's own deadline, so the load process was starved too. No controller mends that.

## Where a hand-over's time goes

We logged each step of `rolling-restart` at 5,000 orders a second, on a machine that was busy with other work.

| Step | Between warm nodes | A restarted node's first groups |
|---|---|---|
| The old primary commits what it has, and names the view | 5 to 20 ms | 10 to 100 ms |
| The view change and its first entry | 15 to 30 ms | 20 to 80 ms |
| The successor finishes applying the log | 1 to 5 ms | 1 to 35 ms |
| It fences every service, and opens the view | 20 to 35 ms | 50 to 330 ms |

Applying the log, which we had suspected, is done during the notice. The slowest hand-overs are a JVM's first: its log of class loading showed about 80 lambdas,
method handles and classes being linked before the view opened, most of them on the way to the fence. Three nodes also gave that node a group within 60 ms, which put three such
starts on one loop. Now only the lowest of the nodes that announce together goes ahead. The linking remains.

On a quiet machine the returns cost 105 to 151 ms, where 150 are allowed. In one trace, 20 ms of a first hand-over passed between the fence calls and their replies, on connections that the loop had
yet to open. Each loop now opens them as soon as the service answers a probe. We have not measured that on a quiet machine.

In `starved-node` at 5,000 orders a second, the groups were elsewhere after 2.0 s. That node stood still for over 300 ms, so they failed over before it could hand them over.

In `slow-disk` the longest wait was 177 ms, in one run that we did not trace. In the simulator, syncs of 500 ms at one node cost no client 100 ms: the hand-over needs nothing from the slow disk.
