# One judge of a destination

Status: partly replaced by [One window in place of the controllers of rates](one-window.md).

## The problem

Six parts each decided whether a service was failing, and three faults came from their differences.

| Fault | Cause |
|---|---|
| One of two `urls` was down, and 0 of 10 at-most-once effects reached the other in 60 s. | The rate was for each address, and the breaker for the whole destination. |
| No effect went for five minutes after an outage of seconds. | A guard in the server held calls while its `OPTIONS` probe failed. Some gateways fail it always. |
| A provider's return sent all 64 groups to one node. | Nodes probed every 10 s, and handed over after being worse off than a peer for 3 s. |

The simulator ran neither the guard nor the probes' timing, so it could not have found the last two.

## What replaced them

`AddressState` is one state and one rate for a node and an address: healthy, recovering, limited, or open. An open breaker is
now only a trickle of the same permits, so a call asks one gate. For a healthy service that is one volatile read.
The server's probe only reports a result, and the simulator probes at the same gaps. The rate's ceiling for backlogs went,
since [the drain](drain.md) paces those.

The three faults now give 10 of 10 in 1 s, 2 s, and no group moved. A node hands over only once it has been worse off for a
probe's gap and timeout, and a second more, so its peers' successes are newer than its own failure. The gap for a third party fell from
10 to 5 s, which keeps the longest time to a hand-over near 13 s. This needed no new field in the heartbeat.

## Trials of an at-most-once service

Each trial that a gateway fails leaves an effect unknown. The counts are for each node, after the ten that open the breaker.

| Option | Unknown in 5 minutes | Wait after the return | |
|---|---|---|---|
| A guessed `OPTIONS` probe, as in [needless unknowns](needless-unknowns.md) | 1, or 13 where it always looks up | 30 s, or 5 minutes where it always looks down | It told up from down at 3 of 10 set-ups of nginx and HAProxy. |
| The same, trusted only once it has been served beside a good call | As above | Under a minute | Not built. A healthy provider would get requests that it does not expect. |
| No probe, and gaps that grow with the outage | About 7 | Up to 5 minutes | Not built. The wait is the fault again. |
| **No probe, and gaps from 2 to 45 s** | 9 | Under 50 s | The default. |
| **A path that the operator names** | 0, or 1 or 2 before the probe notices | About 3 s | `probe-path`. |

At first these trials were a rate, handed out by tickets. The simulator then found a breaker that let nothing through for 90 s: the ticket
of a group that has changed view is still served, and wastes a whole gap. A trial now goes to whichever group asks when it is due.

So the default is worse than before at the set-ups where the guess worked, and better at the others. The last two rows are
tested in `TrueOutcomeTest`; the others are arithmetic.

## Stuck effects

The plan was to replace the cures in [stuck effects](stuck-effects-and-limits.md) with turns among keys and a cap on each key's calls.

| Option | Result |
|---|---|
| Turns and a cap alone | Not built. `HoldUpTest` has 300 bad effects of 300 keys. No cap applies to them, a round takes 150 s at two calls a second, and 64 of them fill the concurrency for 30 s. The newest must go first, and needs a reserve. |
| Move a suspected key's effects to the backlog, where keys take turns, in place of searching past them | **Built, and our wrong guess.** `HoldUpTest` passed. But a key that had failed then waited behind its own backlog, and delivered 5 of 1,000 good effects. A healthy key that filled the concurrency was paced as a drain. |
| **One choice for both kinds of scarcity** | Chosen. Whether permits or slots are short, the newest effect of a key that is not suspected is preferred. The reserve only says whether it has room. |

A new test with 32 groups on one node then showed a fifth way to be held up. Every group with unsent bad effects stood in the quick
line for permits, so a good effect waited for all their turns, and missed the 5 s allowed with each kind of poison. A group now joins that line only for a
preferred effect that is under 3 s old.

## The price of a move

The balancer had two least gains, a least saving and a rule against moving a group with 32,768 open effects. A move now has one price: the
noise in the loads, plus one request a second for each recent effect that waits. The patience stays in `TransferQueue`, since the balancer has no clock.
`untried` stays too: without it a node that leads nothing shows too little capacity ever to get a large group.

A node that refuses requests now counts as full. One overload had made 144 hand-overs, because refusals kept its loops under 80% busy.

Starvation needs two averages of the same lateness, and they are now in one detector. The mean alone cannot tell hiccups of 60 ms twice a second, which must move
nothing, from 2 ms at every tick.

## Measured

These are single runs on 16 cores.

| Run | Result |
|---|---|
| `rate-limited` | The service got 1.11 times its limit, and all of the limit was used. |
| `long-outage`, cut to about 70 s of outage, at 15,000 orders a second | 15 hand-overs, where the full scenario had made 72. Ten went to the node that had been killed and returned, and five followed the second kill. The start of the drain still had a p99 of about 1 s. |
| 1,500 calls that hang, in 16 groups of one node, over HTTP/1.1 | 25 new effects each waited 0.1 to 3 s. |
| `starved-node` | Its groups moved in 4.3 and 2.1 s, against 2.8 s before the merge. The p99 afterwards was 123 and 283 ms, against 391. So it misses its 50 ms as it did before. |
