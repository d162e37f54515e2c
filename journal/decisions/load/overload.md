# Refusing work that a loop has no time for

Status: replaced by [Admission by queueing delay](admission-by-delay.md).

This is the first design. [Admission by queueing delay](admission-by-delay.md) has replaced it.

The `overload` scenario slows the nodes' loops until 5,000 orders a second fill them, and then offers about
21,000, with retries. Bounds on memory and disk did not notice: a saturated loop leaves its backlog in sockets.

## First attempts

All runs were single ones on a machine that was busy with other work. Every audit that ran to its end was clean.

| Design | Settled a second, during the overload | Median time to a 429 | View changes |
|---|---|---|---|
| No admission | Fell from 4,000 to about 1,000 and below, over 80 s | None came | 30 that were not hand-overs |
| A bound on each group's queue, narrowed at each late tick, never below 32 | Mostly 400 to 2,700 | 635 ms | Not counted |
| A rate for each group, cut while ticks are 30 ms late | About 3,500, with a collapse after 25 s | 401 ms | 12 for a silent primary |
| The same at 10 ms, and a retry budget in the client | About 3,300 | 58 ms | None |

- A queue bound cannot go low enough. Its floor times the groups on a loop was 400 ms of work, and most of an order's
  cost arrives later, with its outcomes.
- Backing off is not enough. With a 20 s deadline a refused call came back about 20 times, so refusals alone
  could fill the loops. The client now retries only about twice as many calls as get through.
- **What went wrong with the rate.** On a machine that was short of processors the ticks were late whatever the load,
  and the limit sank to its floor: 35 orders a second of 100. It is now cut only while the loop serves more than a few
  requests a tick. It also fired in the catch-up after two kills, and a customer waited 9 s; so the first cut now
  needs 0.6 s of lateness.
- **Slow to react.** Counting in ticks, a loop whose turns took seconds went on admitting for half a minute. The limit
  is now decided by time, and only when every tick in that time was late.
- **The scenario was wrong twice.** It ended the overload at a rate that the slowed nodes did not hold even before
  it. And at 100 orders a second each call cost 5.6 ms, so an ordinary burst of calls froze a loop for long enough to change
  views; it now scales itself to 500.
- **View changes at the onset.** What is admitted before the first cut can stall a loop for over a second, so a primary
  may now be silent for 4 s. On two cores four groups still changed view. A swamped node takes few commands, so its load
  looked light and it was handed five more groups, whose view changes ran out of time. A node with a loop 200 ms behind
  now attracts no primaries for 5 s, and a view change may take 3 s, not 1.5.

Two later changes ended the view changes: a primary may be silent for 4 s, and the limit is lifted after 6 calm
seconds instead of 2. The full scenario on `21a42ac`, on a busy machine, then had none, and a 429 took 21 ms. It still
failed one claim: goodput was below half of the rate in 7 seconds, where 2 are allowed. Recovery took 28 s.

## A limit on unanswered requests

A rate has to be guessed, and a wrong guess lasts. In `in-doubt`, a take-over kept one loop late for three seconds. The rate
fell to 100 orders a second of 10,000 and stayed under 400 for seven seconds, with the loop idle.

These are single runs on 32 cores with nothing else running. The slowed cluster holds about 4,700 a second.

| Design | Settled a second, during the overload | Median time to a 429 |
|---|---|---|
| An allowance for each tick instead of each second | 121 to 6,900 | 1,302 ms |
| The same, cut by the gap that a request typically falls into | 1,700 to 7,600 | 112 ms |
| A limit on unanswered requests, rising by up to 2.2 times a period | 1,400 to 11,900 | 674 ms |
| The same, aiming for gaps of 120 ms instead of 50 | 100 to 9,300 | 741 ms |
| The same at 50 ms, rising by a tenth, and falling as steeply as the gap asks | 2,300 to 7,700 for ten seconds, then 4,270 to 4,660 | 40 ms |
| **The same, cut after two stalls, and rising fast while answers are quick** | 2,400 to 6,200 for five seconds, then 4,220 to 4,650 | 39 ms |

- **An idle loop is no sign of room.** A trace showed a second of ticks on time, then one turn of 1.5 s, over and over. The
  loop was idle because its backups were each in a long turn, so nothing committed. It admitted all the while, and paid
  for everything at once when they woke. Unanswered requests count that wait; ticks and rates do not.
- The old unit test had one loop and could not show this. `ModelCluster` has five that need each other.
- **The first cut came late.** It needed every tick to be late for 0.6 s, and those idle spells kept resetting it: one node
  admitted ten seconds of work first. Two gaps of 250 ms now do as well. Lateness under 50 ms no longer counts at all,
  since it had cut loops that were only busy at the peak rate.
- **Rising by a tenth was the old fault again.** After a take-over the limit lay at its floor, and orders stayed near zero.
  When answers are quick nobody is behind, so the limit may then double.
- **Clients prolonged the overload.** They kept every refused call until its deadline, a minute in the lab. The retry budget
  is now half a retry for each answer, not two, and a call that has waited two seconds and finds it empty fails.
- **The short scenario then changed views**, in two runs of seven. Its calls cost a millisecond each, so a backlog that
  reached a node with no limit silenced it for over 4 s. One node had lifted its limit too soon; another was handed five
  groups at the onset. The limit now stays for 15 s, nodes do not balance while several are swamped, and a lane makes calls
  for 50 ms at a time. Ten runs of ten then passed. The last row above is from before the slices.

**The scenario.** It used to end at 0.4 of the rate. At 1.0 refusals never end, and should not: the slowed nodes did not hold
that rate before the overload either. It now falls to 0.8, where refusals must end within 5 s, and then returns to 1.0,
where the cluster must settle 90% of what it did before. A first version timed a probe instead, which retried, and so
"recovered" in 68 ms from a cluster that was still saturated. In the last run, calls stopped failing after 3 s, and it settled 5% less
than before. That claim counts calls that were given up, not 429s that a retry overcame.

## A starved node took its disk for slow

A node whose sync and read have both taken 80 ms hands all its groups over at once, so that a stuck disk costs customers little.
Offered 150,000 orders a second, one machine first settled nearly all of them, and then 75,000. The nodes' logs of a like run
said "this node's disk is slow". With no core to spare everything is late, and a node that fled for one hiccup loaded the
others until they fled too.

| Option | |
|---|---|
| Flee only when the others are rested | Not built. Being unrested also follows a restart, when a stuck disk should still be left. |
| A threshold that grows with the loops' lag | Not built: a second number to tune, for the same effect |
| **No quick exit while all of a node's loops lag** | Chosen. A disk that stays slow is still left, after a second or two. |
