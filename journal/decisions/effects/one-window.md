# One window in place of the controllers of rates

Status: partly replaced by [A limit treats all calls alike](all-calls-alike.md).

## The problem

A node's calls to a troubled service were governed by a rate with four states, a record of blame, trials that bisected the backlog, three lines of tickets and eight turns.
The rate grew by the clock, whether or not replies had come. So a service whose 429s took a second got [18 times its limit](../../bugs/effects/slow-429-is-flooded.md), and a receiver that queued its calls
[never got out of a backlog](../../bugs/effects/backlog-keeps-a-receiver-flooded.md). Each attempt to mend one of these broke a test that pinned another guess.

## The bounds, restated

The aim was to keep every bound that the tests pinned, except those of the search through a stored backlog. The last column is what they pin now.

| Scenario | Before | Now |
|---|---|---|
| A service is down | Two calls a second from each node | The same |
| It allows half of what is offered | 1.3 times its limit, and 90% of the limit used | 1.2 from 2,000 a second up. At ten a second for each node, [85% used](../../bugs/effects/small-limit-is-not-used-up.md) by a backlog. |
| The same with 429s that take a second | Failed: over ten times | 1.2 |
| A small receiver queues its calls | Failed: never drained | Drains |
| New effects behind 300 that fail or hang, in one group or 32 | 5 s | The same |
| One of 600 stuck effects would now succeed, after a take-over or a freeze | Failed: minutes to hours | 15 s |
| A first retry behind a bad batch | Failed: minutes | 5 s |
| The end of an outage | At most 200 calls in the first second | At most 200 before the first answer |
| One good effect among 15 bad, all through a backlog | 60 s | The same, [after 180 s at first](../../bugs/effects/bad-run-slows-a-quiet-backlog.md) |
| Good effects behind bad ones, in memory; in one of 13 groups | 60 s; 120 s | The same |
| Good effects on disk behind bad ones | 90 s | The same, since [a search came back](../../bugs/effects/bad-run-slows-a-quiet-backlog.md) |
| A drain beside live traffic | By idle time and late commits | The same |

## The design

`Window` is the law, `CallGate` hands its slots to a node's groups, and `CallPermits` is one group's side.

- **Replies move it, and a failure costs half a slot.** An answer earns a 24th of a slot after a 429, and a sixth after any other failure. Failures then settle at a twelfth or a third of the answers, at any limit and latency.
  The other half of a failed slot returns over half a second. Without that rest, a service that answers in a millisecond would need a window of less than one call.
- **New effects need no slot while the service is well.** A take-over brings a quarter more calls at once, and "every call takes 2 s" brings 50 times the calls in flight. No window that waits for replies can follow
  either without a backlog. It also makes the usual call free: one volatile read, and counts that reach the gate once a tick.
- **When that ends, the window starts from the answers.** Each call still in flight that is answered leaves a slot behind, so no rate or latency has to be estimated.
- **The least window is a probe** every half second, so calls that hang cannot stop it.

## Measured in a model

`ModelCluster` runs the real permits for five nodes and 64 groups against a model of the service. Twice the limit is offered for 60 s.

| Limit a second | Answers take | Refusals | Calls, in limits | Limit used | A node's answers, against the mean |
|---|---|---|---|---|---|
| 20,000 | 300 ms | 429 at once | 1.07 | All | 0.7 to 2.0 |
| 2,000 | 1 ms | 429 at once | 1.06 | All | 0.3 to 2.0 |
| 2,000 | 300 ms | 429 after 1 s | 1.11 | All | 1.0 |
| 2,000 | 300 ms | 503 at once | 1.24 | All | 0.7 to 2.0 |
| 2,000, on 20 nodes | 300 ms | 429 at once | 1.12 | All | 0.3 to 1.9 |
| 200 | 300 ms | 429 at once | 1.19 | All | 0.9 to 1.1 |
| 50 | 1 ms | 429 at once | 1.31 | 87% | 0.7 to 1.6 |
| 20 | 1 s | 429 after 1 s | 1.92 | All | 0.9 to 1.2 |

Small limits are passed by more, since each node adds about three failed calls a second.

## What failed

| Tried | Result |
|---|---|
| Suspect the effects after four failed retries that each follow an answer | **A wrong guess.** We took a false suspicion for harmless. But in a flood it is nearly always raised, and it excuses the failures that would end the flood: 11.8 times a limit of 20. Each failed retry now counts only by the share of first attempts that succeed, which gave 2.0. A model whose new effects came exactly in step with the limit's tokens still got 15 times a limit of 50, since no retry ever won one. Its arrivals are now random. |
| Let any answer excuse failures | When an outage began, answers to earlier calls excused 66,000 failed calls at 20,000 a second. Only answers to later calls count now, which gave 17,000. |
| Take a higher latency as usual once the window has fallen to a quarter | One node's quarter does not shorten a queue that five fill, so all raised their baselines in turn. A receiver that could take 142 a second did 105 to 128, with 4,700 timeouts. The baseline now rises only after four timeouts' time, and doubling ends at half the threshold: mostly 142, and 1,900 timeouts, of which 1,500 came in the first 20 s. |
| No search at all for good effects behind bad ones | Good effects in one of 13 groups got 32 calls of 400 in two minutes. A backlog whose last call failed now waits among the retries, and tries its other end next. That took 25 lines, where the trials took 190. |
| Only 32 new effects wait for a group's `concurrency`, and the rest become backlog | Bursts of 50 to a healthy service were paced as a drain. It is 128 while the service is well. |
| Strict order at a declared rate until a backlog forms | The simulator's new checker found a quiet key passed by 172 calls of a busy one. Keys now take turns once an effect has waited a second. |
| End the doubling at the first error | With one error in a thousand, 20,000 calls a second were back 8 s after an outage, or 12 s after a silent one. Errors now count only beyond one for six answers: 5 s and 6 s. |
| An even gain of 0.5 or 1 slots a second with a 16th for an answer; 1.25 (chosen) or 1.5 with a 24th | At a limit of 50 with bursts of five, these used 69%, 87%, 88% and about 90% of it. The last sent 1.47 times the limit. |

| Not built | Why |
|---|---|
| Widen while throughput rises, as BBR and gradient limiters do | A node that widens takes a larger part of a limit that it shares. With five nodes that looks almost like random loss, and with 20 exactly so. |
| The window alone, with no regard for idle time | The work that a drain makes is a rate, and comes up to a second after the call. A window that doubles in each round trip overshoots as [the first pacing rule](drain.md) did. `SpareTime` keeps that page's rule, for each address instead of each queue. |
| Make new effects wait from one failure in 16 | See below. One customer's 429s would then slow everybody's calls. |

## What is left

- **Nodes share an undeclared limit unevenly.** Once some nodes have slowed, too few calls fail to slow the rest, which then get all that they want. `calls-per-second` is [divided evenly](sharing-a-rate.md).
- **A service that always fails a fifth of its calls recovers slowly from an outage.** With answers of 300 ms, 20,000 calls a second were back after about 60 s. With a tenth it was 17 s, and with a thousandth 5 s.
- **[Trials still become unknown](../../bugs/effects/trials-become-unknown.md).** No controller caused that, and none can cure it.

## On real processes

These are single runs on 16 quiet cores, with clean audits.

| Scenario | Orders a second | Result |
|---|---|---|
| `rate-limited` | 20,000 | 1.09 times the limit, all of it used. The backlog drained in 47 s. Over the whole run, 2.4% of orders were refused. |
| `slow-429s` | 12,000 | 1.12 times the limit, all of it used. The backlog drained in 23 s. |
| `slow-providers` | 30,000 | Orders settled as fast as they came. It missed its claims on waits and refusals, with a p99 of 43 ms once the flow was steady. The nodes were already overloaded and compiling when it began. |

At peak, slow calls are [limited by checkpoints](../../measurements/speed/slow-calls-at-a-checkpoint.md).

By `testing/primary-cost`, an order takes 1.005 of the time that it did, and 34,987 bytes in place of 35,092. One reading of the clock for each batch of answers, with two cache misses fewer for each call,
gave 0.954 and 0.975 beside controls of 1.000 and 0.958. That is noise, so it was not kept.

## As built in 2.0.0

While a service is well, new effects go at once, up to `concurrency`. Retries and the backlog go through a *window* of calls in flight, which widens with answers and narrows with failures or rising latency. While many new effects fail, they get three quarters of that window. Groups and keys take turns.

Failed effects take turns too. While only they wait, each is tried at least once a minute, up to 500 a second for each node, even if that exceeds an undeclared rate limit. That does not apply while the service gives no reply, or only statuses of 502 and above.

Semel honours `Retry-After`, as seconds or as a date, for up to an hour and across fail-overs. It delays only the effect that got it. On a fenced receiver's control call it also delays the effects that need that call, until `semel effects retry` or `semel destinations resume` ends the wait.

An open breaker sends two trials a second, but only one every 2 to 45 s of the calls that are sent at most once. Retries use at most half of `concurrency`, and an eighth is kept for new effects. So behind calls that hang, a new effect waits up to `timeout` divided by an eighth of `concurrency`.
