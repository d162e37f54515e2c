# Sleeping groups

Status: in force.

## The problem

Groups are fixed at founding, so a cluster that is to grow for years wants 1,024. But each idle group was ticked and reported 10 to 20 times a second on five nodes,
ran four rounds a second, and logged its clock every 5 s, which gave every checkpoint work for every group. At 10 orders a second, five small JVMs took 1.0 cores with 64 groups and 3.7 with 1,024.

## The design

[The protocol](../../../docs/protocol.md#sleep) describes it. Safety never rested on idle rounds: a read or a lease asks for its own. So sleep only has to keep three things timely.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who speaks for a sleeping primary? | Its node's heartbeat, and one empty frame from its loop twice a second | Heartbeats alone have their own thread and connection. With them, a stalled loop or a cut link for entries was not noticed. That is planted mistake 42a. |
| What wakes the engine? | A tick after a quarter of its idle time, besides the few things that must be punctual | A deadline from every part. One that is forgotten would never fire. This way it is late by a quarter. |
| When is the clock logged? | When a bucket may expire | See below |

## What it gains

Five nodes with the shipped JVM options, no destinations and no clients, from 55 to 81 s after their start. Single runs on otherwise quiet cores, with both sizes side by side.
The second row has other changes of the same days in it too.

| Cores | 64 groups | 1,024 groups | Ratio | Loops alone |
|---|---|---|---|---|
| Before | 0.46 | 1.05 | 2.3 | 0.11; 0.54 |
| After | 0.38 | 0.45 | 1.18 | 0.06; 0.08 |

A profile of 1,024 groups, taken once they slept, showed what else grew with their number. As shares of the control loop: the search for a hot group was quadratic (27%), the set of peers was
built ten times a second (21%), and the balancer priced every group although the loads were even (13% of what then remained). The last two now run only after a change.

A node that leads hundreds of groups also moves several in one plan, where it moved one a second. A group whose timers are far off reads ahead up to 64 s, where it woke every 3 s to read. Neither was timed by itself.

## What it does not reach

The aims of 0.4 cores at 10 orders a second, and 1.6 at 1,000, are still missed. These are single runs with 64 groups, each beside other work.

| Orders a second | Cores | Of that, compilers | Median wait, ms |
|---|---|---|---|
| 10 | 0.93 | 0.23 | 5.2 |
| 1,000 | 2.5 | 0.29 | 4.5 |

At the lower rate the profile is flat: an order is about seven entries on five nodes, and each wakes cold threads. Heartbeats alone take 0.15 cores.

| Tried | Result |
|---|---|
| Heartbeats and lazy seals of all nodes at the same instants, so that they share wake-ups and syncs | 85.0 against 88.4 ms of CPU an order, side by side. Dropped: it needs clocks that agree to a millisecond. |
| Fewer heartbeats at low load | Not built. The time in which peers expose a machine that was put back is counted in heartbeats. |

A take-over also misses its aim of 1.5 times. At 50 orders a second with five fenced destinations, three kills cost longest waits of 98, 110 and 48 ms with 64 groups, and 224, 281 and 399 ms with 1,024.
The returns cost up to 91 and 449 ms; whether the larger plans of hand-overs add to that is not known. Other programs had a fifth of those cores. On quiet ones, with small JVMs at 500 orders a second, one kill cost 200 and 459 ms.

The likely cause is that all 205 groups change view, load and fence at once, and the few with a client wait among them. Not tried: letting sleeping groups take turns, and one with a request go first.

## Wrong guesses

- **Doubling the time between idle entries looked harmless,** since a lifetime is only a minimum. Six tests of expiry failed, and a user would have seen the same. But a bucket that has lasted for a time is a multiple of
  at least a fifth of that time. So an entry at each such multiple is as rare, and is punctual.
- That width was first taken from the idle time at the tick. A bucket could then expire between two ticks and be passed over, which the new idle run found on its fourth seed.
- Falling asleep took up to five rounds, because each regular round cancelled the notice before the next review confirmed it. The idle run's count of messages found that.
- A booting node said for 100 ms that it could lead, if its control loop ran before any group had a status. The race was old, and the new order of events exposed it.
- A cache in the detector of cut-off replicas relied on a counter that the tests' host does not keep. Four tests of old disks failed, and the cache went.
