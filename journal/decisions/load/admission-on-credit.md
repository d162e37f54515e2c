# Admission on credit

Status: partly replaced by [Admit as fast as owed work is done](admission-by-payment.md).

## The problem

[Admission by rounds](admission-by-rounds.md) ran all owed work first, and queued requests behind four estimated rates. [A trace of faults near the peak](../../measurements/faults/faults-near-the-peak.md) showed rounds of 50 to 85 ms
whenever a loop lost a third of its processor, and a command waits for four or five rounds. The client waited, although a request is only a third of an order's cost. The rest is its effects, which are durable and may be late.

## The principle

**A loop divides its time, and serves clients first.** All its groups share about 3 ms a turn for calls and outcomes, and up to three times that for requests. Only a request that a turn had no time for can be refused.
While owed work is over 50 ms behind, requests run on credit: twice their usual rate, falling to one a turn at a second behind.

Requests wait in their groups' own queues, so the loop's queue, its ranks and the passing on of strays are gone. The whole is no smaller, though, since the budget and the rule for hot keys are new.

## What it gains and costs

| | By rounds | On credit |
|---|---|---|
| `ModelCluster` at three times its capacity: goodput; p99 of the admitted | 90%; 39 ms | 95%; 34 ms |
| `overload`, one run on 16 cores: goodput lost; refusals end after | 4%; 2 s | 0; 1 s |
| The same: p99 of the admitted, where 50 ms are allowed | 55 and 708 ms | **170 ms** |

The real runs were on different days and hosts. In this one the slowed nodes already refused before the load rose, which flatters the goodput. In the trace of one node, rounds took 18 to 50 ms in the overload's first second or two, and 6 to 12 afterwards.
**At the full peak the longest waits did not fall,** and the loops cost 9% more, together with the further loops: see [the comparison](../../measurements/faults/faults-near-the-peak.md#at-the-full-peak). The budget was never priced by itself.

## What failed

| Tried | Result |
|---|---|
| A share of time for requests that falls with the owed work's age, and no rate at all ("Serve clients first on credit, and take more loops") | The model passed. In `overload`, where a request costs a twentieth of its calls, admissions swung between 700 and 9,400 a second. Age lags behind the work that is owed, so each lull let in seconds of it. The model now has that case. |
| The same, under a real load | A request costs nearly as much as its calls and outcomes, so queues formed at 60 to 100 ms of debt. There was almost no credit. |
| The least used group first, always | The whole queue gathered in the busiest group, and waits were 800 ms with 1,000 requests queued. The latest group now goes first, unless the loop refuses. |
| Short turns on any host | We took the model's noise for each turn to be unrealistic, and it was right. With six runnable threads to a core, turns took 30 to 100 ms and ran one or two requests. A crowded loop now lets requests wait longer, and takes longer turns. |
| Crowding measured by processor time | The scenario's slowed calls sleep, which passed for crowding, and a 429 took 491 ms. It is now the wait in the run queue. |
| An overload is a queue that sets a record in two reviews in a row | At 110% the queue grew in steps, to 3 s with no refusal. One record now does, once the loop is late. |
| Credit by each loop's own history | A take-over opens a fresh loop, which had none, and ran 6 to 50 requests in 100 ms. A group now brings its rate along. |

## Hot keys and groups

A key that crowds its group's queue gets a second line, which is refused first. `RequestQueueTest` counts that its neighbours are served. No real run had both a hot key and neighbours. Their effects still share the loop's debt.

**One group and one key miss their targets by far.** Offered 30,000 and 20,000 orders a second with the headline's options, they settled 8,800 and 9,300. These were single runs of the first design, half a minute after a cold start, with the loop refusing 35,000 attempts a second.

| The group's loop, at 105 µs an order | Share |
|---|---|
| Outcome handlers and their decisions | 35% |
| Commands and queries | 35% |
| Of those two, compression | 8% |
| Third parties' HTTP and TLS, and frames for peers | 10% |

So moving HTTP, TLS and compression away would give at most 11,000, and it was not built. A third party's call also checks its deadline against the primary's state as it leaves. 30,000 leave 33 µs an order, which needs handlers of different keys to run in parallel.

## As built in 2.0.0

A node that is short of CPU first lets calls and outcomes fall behind by about half a second, and then queues requests. It answers 429 only once that queue holds 3 s of work and still grows, so a burst that it can work off refuses nothing. It waits for only 0.7 s of work if the load has more than doubled, or the queue has stood for 8 s. The busiest groups and keys are refused first. Admitted requests wait tens of milliseconds, or hundreds on a starved machine.
