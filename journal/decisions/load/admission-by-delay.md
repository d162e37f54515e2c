# Admission by queueing delay

Status: replaced by [Admission by rounds](admission-by-rounds.md).

## The problem

The first admission [learnt a limit](overload.md) on each group's unanswered requests. It had ten constants, started 8,192 requests
wide, and kept a limit for 15 s after the overload. In `overload` on a busy machine, refusals went on for 21 s where 5 are allowed.

## The options, in a model

`ModelCluster` has five loops that need each other to commit, and 86% of an order's cost comes after it is admitted. It holds 5,000
orders a second. Each row is one run at three times that. Reading a request that is then refused costs 2 to 4% of an order, so goodput
cannot pass 92 to 96%. The first four rows are from a draft of the model, with the higher cost.

| Rule | Goodput | p99 of the admitted | Longest turn | Refused at 60% load, with a 100 ms pause of each loop every 3 s |
|---|---|---|---|---|
| Refuse whenever the loop's queueing delay is over 20 ms | 83% | 1,516 ms | 803 ms | 4.0% |
| The same, with a credit of late requests, earned by punctual ones | 72% | 2,601 ms | 1,376 ms | 0.24% |
| That credit, and also refuse while nothing is being answered | 89% | 117 ms | 47 ms | 0.009% |
| **A delay that stands for a time, and the same guard** | 89% | 116 ms | 50 ms | 0 |

- **A loop's own delay is not enough.** While its backups are in long turns, a loop is idle and punctual. It admits three times what it can
  serve, and pays in one turn three times as long, which stalls the others. So during an overload, the time since the loop last answered anything counts as delay too.
- **The age of the oldest uncommitted request would be wrong.** It is over 20 ms on every wide-area cluster, and whenever all disks are slow.
  Silence is short in both cases, or is ignored because the loop is not overloaded.
- **Counting the burst in requests gained nothing** over counting it in time, and needs an estimate of the rate.

## The constants

| Lateness that makes an overload | p99 in the first 2 s | Refused in ten pauses of 100 ms, at 60% / 80% load |
|---|---|---|
| 100 ms | 258 ms | 21 / 656 |
| 200 ms | 436 ms | 0 / 210 |
| 300 ms | 572 ms | 0 / 0 |

We took 250 ms. **The price is the onset:** over 30 s of a sudden threefold overload, the first two seconds put the p99 at 300 to 400 ms.

| Delay allowed during an overload | Goodput | p99 | Goodput if one turn in four loses 10 ms |
|---|---|---|---|
| 6 ms | 93% | 66 ms | 60% |
| **10 ms** | 94% | 89 ms | 64% |
| 20 ms | 93% | 157 ms | 75% |

An order costs the model's loops 1 ms, so the 32 requests that a loop may always have in hand are 32 ms of that p99.

## What went wrong on real machines

The first two faults showed on a machine with six runnable threads to a core, and in no model until we added its noise.

- **An overload never ended.** Punctual time undid lateness, and a noisy host is seldom punctual by so tight a limit. `overload` refused for 59 s after the
  load fell, at 2,000 orders a second of 4,000. Now only idle time undoes lateness, four to one. Eight to one forgot the overload in each stall, and the model's p99 rose to 3.5 s.
- **At 100 orders a second, two thirds were refused.** The loops were late from ticks and waits for a core, which no refusal saves. The floor was one request
  in hand for each group. It is now 32 for the loop. That is the one old rule that we had to bring back, in a new form.
- **A stall made a loop forget the overload.** It was idle while its backups were in long turns, so its lateness drained, and it took 1,800 requests. A 429 then took 512 ms.
  Idle time no longer counts once nothing has been answered for 40 ms. In the model, with three loops paused for 300 ms each second, the p99 fell from 600 to 890 ms to 520.

## The sharp edge stays

In the real scenario a loop still swings between admitting everything and only its 32, about once a second, and is about 80% busy. Admitted commands wait 100 ms and more.
We built the other side: the number in hand doubles for each 100 ms that the lateness is below its most ("Ease admission in and out of an overload", reverted).

| | Refused in the model, in ten pauses of 200 ms at 80% load | `overload` at full size | Refusals ended after |
|---|---|---|---|
| **One threshold** | 513 | Passed two runs of two | 1 and 1 s |
| Eased | 74 | Passed none of three | 3, 9 and 14 s |

These were single runs on 14 cores that other work kept at a load of 45 to 90, and two of the three failed runs had the worst of it. So they do not show that
easing is worse. They gave us no reason to add it. In the two that passed, about 4,400 orders a second settled under the overload, as before it.
