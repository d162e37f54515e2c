# Admission by rounds

Status: replaced by [Admission on credit](admission-on-credit.md).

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
At the full peak a build with that fault had longest waits of 9 to 16 s, against 3 to 6 s before.

**A simulator's seed found a request that was never answered.** It was in the queue when its node gave up its disk, and closing the host did not empty the queue.

## Retries

A client's budget for retries comes from all groups' answers, so one refusing loop gets each request about ten times.

| Refused attempts count | Result |
|---|---|
| In full | One group looked like over a third of the cluster's load, and groups went back and forth |
| Not at all | At the peak, a loop that refused 35,000 a second looked light. It stayed 81% busy, and 1.8% of all requests failed. In `overload` on crowded cores, one node refused for 32 s after the load fell, beside peers that were 85 to 90% busy. |
| **In full among a node's loops, and as a tenth among nodes** | A refusing node also counts as full, and a loop under 85% busy, not 75%, starts more. Not run at the peak. |

With that last rule, `overload` met every claim but one: admitted commands took 55 ms at p99, and 43 ms without the first fifth. Refusals ended after 2 s, and goodput fell by 4%.
That host was slower, and may have been refusing before the load rose, which would hide the slow first second.

## The peak with one node down

The headline ran for 40 s with `--down 1` on 32 cores, in turn with `f4311948`. This build had up to six loops, other features' changes too, and not yet the last row above. Every audit was clean.

| Cores that the host took | Build | Settled | Refused | Loops, µs an order | Hand-overs |
|---|---|---|---|---|---|
| 12 | `f4311948` | 19,817 | 72% | 302 | 0 |
| 10 | This | 30,114 | 62% | 319 | 17 |
| 5 | `f4311948` | 47,420 | 41% | 224 | 0 |
| 0 | This | 79,303 | 1.8% | 189 | 0 |
| 0 | `f4311948` | 79,962 | 0 | 165 | 0 |
| 0 | This | 79,785 | 0 | 198 | 0 |

**Six loops lost again,** although a node took a fifth only above 85%, and cores were idle. Every node had reached six, and none went back. The default is four again; see "Go back to four loops, and let a loop that refuses count as full".
No run held a p99 of 25 ms. What calling in turns costs by itself was not measured: the run that alternated it was cut off before its report.
