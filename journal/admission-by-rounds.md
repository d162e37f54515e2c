# Admission by rounds

## The problem

[Admission by delay](admission-by-delay.md) could only admit a request or refuse it. So one signal had to tell a take-over's queue from an overload, within about a second, and it failed both ways.
After a fault, every wait over 1.4 s came with 429s, because clients back off. In `overload`, admitted commands took 462 to 548 ms at p99, where 50 are allowed.

## The design

Starting and refusing are now two decisions. Requests wait in one queue for each loop, oldest first, and each round starts what the loop has lately started in 25 ms, times two.
Nothing is refused until the queue holds a second of work and has grown in two reviews. It is then cut to 2 ms of work, and may double every 300 ms once the loop keeps up.

## What the model showed

`ModelCluster` holds 5,000 orders a second, and reading refused requests caps its goodput at 96%. Each row is one run at three times that.

| Rule | Goodput | p99 of the admitted | Goodput if one turn in four loses 10 ms |
|---|---|---|---|
| By delay | 94% | 89 ms | 64% |
| A count for each round, which follows the rounds' length | 92% | 251 ms | 73% |
| The recent rate, times the round's length up to 5 ms | 92% | 53 ms | **29%** |
| The same up to 4 ms, with idle time making up for long rounds | 91% | 58 ms | 47% |
| **Short rounds only while they leave 90% of the earlier rate** | 90% | 39 ms | 80% |

- A count swings, since short rounds multiply it. A rate that is measured needs no integrator of its own.
- Any target for a round's length starves a noisy host. So goodput goes first, and such a host's p99 is about 220 ms. A mild overload has long rounds too, and settles 98%.
- Doubling the queue every 100 ms let an overload of 10% swing between 2 ms and a second.
- The guard against backups that stand still had to come back. Without it the p99 across a stall of 300 ms was over 600 ms.

## What real nodes showed

These are single runs on 16 cores, with clean audits.

**Admission alone made `overload` worse.** A trace showed turns of 400 ms and of a second, all spent on calls. A group made its calls as soon as an acknowledgement arrived, with 2 ms for each destination each time.
One node's long turn held up the others' commits, which then came in a burst. The model had no such convoy, because its rounds were short before one could form.

Groups now take turns at calling, at the end of the loop's turn, for as long as its other work took and at least 2 ms. Replies and replication no longer wait for calls. The excess shows as calls that fall behind, and admission brakes above 200 ms.

| `overload` | A 429, median | Admitted, p99 | Settled a second | Median wait at 80% of the rate |
|---|---|---|---|---|
| By delay, while the host took 17% of the cores | 87 ms | 548 ms | About 4,300 | 42 ms |
| By rounds | 69 ms | 1,161 ms | About 4,500 | 47 ms |
| **With calls in turn** | 14 ms | 708 ms; **43 ms** without the first fifth | About 4,800 | 18 ms |

**The claim is still missed, by the overload's first second.** Refusals begin after 0.6 to 0.9 s, and what is admitted before has queued that long. That is the price of refusing nothing in a take-over.
A queue that grows faster than the usual rate would show a surge 300 ms sooner. That was not built: it would not reach 50 ms, and a client that catches up after a pause looks the same.

**A cold loop refused for ten seconds while it was half idle.** At 35,000 orders a second, a returned node's first groups ran so slowly that its rate fell to nearly nothing, and a rate may grow by only a quarter in 400 ms during an overload.
It may now double, with eight more a round, whenever the loop had time to spare or is under half of its earlier rate. A queue is also excused for 3 s after a group arrives, since no rate covers that group yet.
At the full peak that fault had made the longest wait 9 to 16 s, against 3 to 6 s before.

**Refused requests came back ten times,** and made one group look like a fifth of the cluster's load. They no longer count for balancing or for placing groups on loops.
