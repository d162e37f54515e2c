# A fence with no gap, and a receiver that notices its restore

Status: in force.

## The problem

Semel promises that an effect sent under an old view is rejected. In 1.0.0 a new primary waited 500 ms for a fence, and
then opened its view anyway. A service that only the old primary could reach went on accepting that view. The audit and
the simulator had an allowance for it, and the simulator's was looser than the manual said.

## Options

| Option | Why not, or why |
|---|---|
| Open a view only when every receiver is fenced | One dead service would stop every command of a group after any fail-over |
| The old primary stops sending when it loses its majority | It does so already. Calls in a queue or in the network still arrive. |
| A deadline by wall clock in each call | The nodes' and services' clocks would have to agree |
| **A lease on the receiver's own clock** | Needs only that the clocks' rates agree to a tenth |

The receiver tells its time. The primary then has a majority confirm its view, and only afterwards sends that time plus L.
The reading is older than the round, and the round is older than any later view. So a new primary that waits L and a ninth
has outlasted every lease, without knowing any. "At most once" still rests on the receiver's record alone.

## The length

A fixed L fails at both ends. A short one stops all calls to a distant or busy receiver, because each lease has run out
before it is used. A long one is a long wait for clients after a fail-over. A setting would only hand that choice to users.

So L is in the log, and one rule keeps it true: it is raised before a longer lease is granted, and lowered once no granted
lease outlasts the lower value. It is 1 s, doubles while a renewal takes over a quarter of it, and is 0 while the receiver
cannot be reached. The last case matters most: during a long outage of one service, fail-overs and hand-overs wait for
nothing, where 1.0.0 waited 100 ms. The cost falls only on a fail-over within about two seconds of a service's death, or to a primary
that cannot reach it: 1.1 s.

Renewals are `fence` calls on the control connection, and only while a lane has calls queued or in flight. An idle lane
costs nothing more than before. Its first call waits for one round trip to the receiver and one round, which run beside
the commit of the effect. We did not put the time on each effect's reply, since that is a header on 500,000 replies a second
to save about 500 control calls. At first a lease was renewed four times in its length. That was 1,300 control calls a
second, a fifth as many as the effects at 1,000 orders a second, so it is now renewed twice.

## A restored receiver

1.0.0 compared the receiver's highest sequence with its own once a second. Under traffic a new call raised the highest first.

| Check | Finds | Misses |
|---|---|---|
| Each call names a sequence that was accepted | The restore, before anything more is taken | A loss wholly below the highest, since calls arrive out of order |
| A count of taken effects | Most of those | A loss that calls in flight make up for |
| `closed` says that all its sequences were accepted | Every loss of an acknowledged effect, within about a second | |

We use the first and the last. An effect that an operator gave up is closed without being accepted, so `closed` says above
which sequence its claim holds. A receiver written for 1.0.0 checks neither. The sender therefore fences such a one again after
any failed call, before it sends more, because a restore nearly always shows as a failure first.
