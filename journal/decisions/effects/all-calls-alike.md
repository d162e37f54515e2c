# A limit treats all calls alike

Status: in force.

## The problem

[The window](one-window.md) had to tell a service in trouble from effects that always fail, and each test that it failed had added a rule. It ended with suspicion, excuses, a size and a gain for suspects, and stray errors.
Two faults were still open: [good retries starved among bad ones](../../bugs/effects/good-retries-among-bad-ones.md), and [a small limit was not used up](../../bugs/effects/small-limit-is-not-used-up.md).

## The principle

**A limit or an outage treats all calls alike, and a bad effect fails every time.**

- The window keeps two averages: the share of all calls that were answered, and the share of retries. A failure costs half a slot unless retries fare four times worse. Nothing is counted up, spent or latched.
- **While only retries wait, there is nothing to compare them with.** "One call in eleven is answered and the rest get 429" is a flooded limit in one test, and a closed account in another. The old design guessed from history.
  Now the failures cost as usual, and each failed effect is owed a call a minute, up to 500 a second for each node. That bounds both mistakes.
- Each effect has one retry in a round. One that has waited in line passes no other afterwards. Before, the effects with the fewest attempts went first, so 20,000 young ones each used up several attempts ahead of an old one.
- At a limit, a quarter of each answered slot rests. A node then spaces its calls, where it used to call until it was refused.

| | Before | Now |
|---|---|---|
| Fields for blame and for doubling | 10 | 4 |
| Places that must agree on "the effects are at fault" | 4 methods | One comparison |

## Figures

Five nodes in `ModelCluster` are offered twice the limit for 60 s.

| Limit a second | Answers take | Refusals | Calls in limits, before and now | Limit used, before and now |
|---|---|---|---|---|
| 50, by a backlog | 1 ms | 429 at once | Under 1.45; 1.40 | 88%; **99%** |
| 50 | 1 ms | 429 at once | 1.31; 1.34 | 87%; 97% |
| 200 | 300 ms | 429 at once | 1.19; 1.14 | All; 99% |
| 2,000 | 1 ms | 429 at once | 1.06; 1.06 | All; all |
| 2,000 | 300 ms | 429 after 1 s | 1.11; 1.13 | All; 99% |
| 2,000 | 300 ms | 503 at once | 1.24; 1.19 | All; 99% |
| 20 | 1 s | 429 after 1 s | 1.92; 1.66 | All; 98% |
| 20 | 1 ms | 503 at once | 2.05; **2.54** | Not noted; all |

The earlier figures are those of the earlier pages. After an outage, 20,000 calls a second are back in 5 s as before. If a tenth of the calls always fail, that takes 8 s where it took 17, and with a fifth 36 where it took 60.

A quota that is renewed each second is now used to 99%, where it was 89%. On real nodes, the 2,000 good retries among 20,000 bad ones were all done in 74 s. Before, 197 were left after 100.
One run of `slow-429s` at 12,000 orders a second sent 1.13 times the limit and used all of it, with a clean audit.

## Options

The first five rows are the backlog at a limit of 50, which may get 1.45 times its limit and must use 90%.

| Tried | Calls; used | |
|---|---|---|
| No pacing, and an even gain of 1.75 or 2.4 slots a second | 1.26; 84%, or 1.43; 92% | Use is bought with failures. At 2.4, a limit of 100 got over 1.3. |
| A twelfth of an answered slot rests | 1.29; 86% | Too little |
| A quarter rests, and a failure loses more of its slot the more calls fail | 1.35; 99% | The rows above had that loss too. It was dropped, since ten good effects behind a failing backlog then got no call in their first second. |
| A quarter rests, a failure loses half, and a gain of 0.75 | 1.451; 99% | |
| **The same with a gain of 0.5** | 1.40; 99% | Pacing costs a limit of 20,000 about 2.5% of its first minute. |
| Let the comparison excuse new effects' failures too | | When an outage begins, answers to earlier calls still come, and the service got well over a second's traffic. |
| Let only calls that hold a slot earn one | | Bad effects beside live traffic then gathered too few attempts for the log to note them, and a new primary took them for untried. |

| Not built | Why |
|---|---|
| Charge a failure only when the same effect is later answered, which proves it the service's | It needs no averages at all. But a flood has few answers, so by arithmetic a node would take over a minute to come down to ten calls a second. |
| A floor of 64 slots for any service that answers and does not say 429 | nginx refuses with 503 by default. |
| Owe calls only while under a quarter are answered, so that no limit gets over four times its rate | Good retries would starve again once they are half of those that wait. |

## What is left

- A burst can leave as many failed effects as `concurrency` allows. Once no untried effect waits, 4,096 of them are owed 68 calls a second, even if the limit is ten.
- An outage that begins during a drain gets 23,000 calls in the model, where it got 6,300. Late answers to earlier calls make the effects seem at fault for three seconds. The old design had a rule for that.
- Nodes still share an undeclared limit unevenly, from 0.2 to 2 times the mean.
- The shorter round of 10 s, while nothing is answered, is the one rule that the principle does not give. Three tests pin it.
