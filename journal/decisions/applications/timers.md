# Timers

Status: partly replaced by [Only a fresh answer says that a time has not passed](../effects/fresh-clocks.md).

## The problem

An order is mostly waiting: for a payment, for a courier. Without timers a grocery flow needed a clock service beside the cluster.
A timer had to fire once, never early and never after its `unschedule`, and cost an order at most 15% more.

## Where the payload lies

A timer is found by name, to cancel it, and by [due time](../effects/due-index.md), to fire it. One of its two rows holds the command and its input.

| The payload is in | To fire | To cancel |
|---|---|---|
| The row by name | A random read for each timer | Reads a large row |
| **The index** | Reads nothing more. The row by name is deleted unread. | Reads 9 bytes |

Rows with a lifetime would have been cheaper to store than permanent ones. But a paused or stuck timer must outlive any lifetime.

## Whose clock

| Option | With one clock a day fast | With one a day slow |
|---|---|---|
| The primary's | Every order of its groups is cancelled | A 15-minute timer is overdue as soon as another node leads |
| The group clock, which counts running time | No effect, but "at 09:00" has no meaning, and each outage delays all timers for good | |
| The primary's, firing nothing while it is far from the others' | A fifth of the timers stop until someone acts | The same, and it still sets them a day early |
| **The median of the members', for both firing and `tx.now()`** | Nothing | Nothing |

The first design thought only of fast clocks and of firing. A slow clock does the same harm when a delay is *counted*, which is why handlers get the time from Semel.

Heartbeats carry the sender's clock. A delayed one makes it look slow, which is safe for firing and not for counting. So a node takes the least delayed heartbeat of the last one or two seconds,
and counts from its own clock while that is up to 5 s ahead. After a pause, the heartbeats that queued up cannot win against the earlier span's. After a suspension, in which the monotonic clock stood still, all samples are void for a second.

## Keys, and restores

A timer's calls need the same idempotency keys in every history. A number from the log, such as the op that scheduled it, is unique but does not recur when a lost run is made again.
So scheduling counts as a call in its chain, to a destination with no name, and the 8 bytes that [this draws](../restore/action-keys.md) are the root of the timer's own chain.

After an inexact restore, the lost history may have fired a timer too, so its unkeyed calls are held. The plan was to end that doubt at the first timer that is due after the restore.
That is wrong for delays: a handler that runs again today and waits an hour has a twin that fired yesterday. Each doubted timer and effect therefore carries the earliest time at which its twin can have run,
and the doubt ends when that passes the time of the release. With a mere flag on effects, a timer that recurs through an outcome handler would have stayed in doubt for ever.
The price is that a timer with absolute times is doubted for up to twice the time that was lost, since Semel cannot tell how a handler computed them.

## What they cost

In `bin/larkfield timers`, each order sets a timer and its payment's outcome unschedules it. **The aim of 15% is not shown to be met, and is probably missed.**

By `testing/primary-cost/run`, whose builds take turns and whose store is free:

| An order | The primary's time | Bytes logged | Look-ups in the store |
|---|---|---|---|
| With no timer | 1 | 879 | 3.4 |
| With one, and [its records not pinned](../storage/kept-records.md#timers) | 1.09 | 1,178 | 4.4 |
| With one | 1.18 | 1,233 | 7.3 |

Whole clusters ran once each, at 20,000 orders a second in 32 groups on 16 cores, with TLS and third parties. The lab does the same work in both, so its CPU shows that the host's speed changed between them.

| | Nodes, µs an order | The store's writers in that | The lab, µs | Nodes over lab | p99, ms | Memory, MB |
|---|---|---|---|---|---|---|
| No timers | 228 | 18 | 68 | 3.35 | 19.5 | 4,852 |
| One an order, and 2.5 million just set | 407 | 74 | 91 | 4.47 | 21.3 | 5,017 |

That is 1.79 times as measured, and 1.33 by the lab's CPU. A second pair, with none waiting, gave 1.19 and 1.11, but other programs took a fifth of its cores, so it proves little.
In a profile with 5 million just set, RocksDB's compactions took 9.6% of the nodes, pins 3.3%, the replicas' map of permanent changes 1.7%, and scheduling, the index and the clock under 2%.
So the index was the wrong thing to fear. The next things to try are a column family of its own for rows that only wait, and one pin row for a run in place of one for each record.

At level 7, one more pair with none waiting gave 355 and 441 µs, or 1.24 times. Of the 86 more, the loops took 44, the store's writers 25 and the compilers 13.

Half a million timers that were due at one instant fired within 3.2 s, or 158,000 a second, beside 25,000 orders a second. None was early, lost or doubled. The orders' p99 rose from 28 ms to between 150 and 350 for five seconds.
Setting 5 million took 36 s.

Not measured: the full peak, 10 million waiting, a take-over beside many timers, lateness under a steady stream, and timers that are unscheduled only after they have reached the store.

## Checks

| Planted mistake | Caught by |
|---|---|
| 91a, the primary's own clock | Seed 68: a timer was early |
| 91b, firing after a wait for the disk without looking again | Seed 155: it fired after its `unschedule` |
| 91c and 91d, scans that miss changes | Seeds 12 and 42: timers never fired |
| 91e, no doubt after a restore | Seed 33: an action happened twice |
| 91f, no pins | Seed 5: a record had expired |

Four of them were at first "caught" by stalls that had nothing to do with timers, one of which needed no mistake at all. The reason must be read, and not only the verdict.

A build that dropped, hastened, repeated and failed to unschedule a few timers in a hundred failed all seven checks of the flows' audit, on real processes.
The flows then passed short runs of `restore` and of `random` with seeds 1 and 7. No full-length run was made.

## What went wrong

- Timers first waited while commits were late, which is judged against the view's quickest commit. A group that had lost its nearby members would have fired none for the rest of the view. They now get one turn a tick meanwhile.
- Keeping a timer's records looked one row up twice. The second look-up could move the row in memory, and the handler's write then went to the old copy. The simulator showed it as a lost command, in its ninth seed. A write in place now checks that the row is still there.
- The first restore under the flows left two declined charges unknown. Semel was right: the lab's partner did not mark its replayed answers, so a refusal after a doubt proved nothing. With that header the same seed passes.
- Seed 7 of `random` left 31 of the partner's calls unknown, since a clock had jumped past their keys' lifetime. That too is as promised, so the script now settles those from the partner's records.
- The flows' audit could not have seen a doubled timer, whose second call draws the same key and so is no new action. Such a call now has another path.
- The same second look-up could start a fetch of an absent row that the run then wrote, which broke an invariant and halted the node. A write now ends the row's fetch.

## Where the rest of the cost lies

One more pair at 25,000 orders a second gave 291 and 378 µs, or 1.30 times, though only the second ran under a profiler. The loops took 48 more and the store's threads 23.
Two parts stand out, and neither was changed. Looking for pins takes 11 µs. The store's maintainer takes 9 to count RocksDB's keys and fill their filter again.
The required 1.15 times allows 44 µs, so removing both would not be enough.

The flows have since passed full-length runs of `restore` (seed 866137806; 12,373 orders) and `random` (seed 755983532; 24,773 orders, 17 kinds of fault), with `--flows 100`.

## The key filter, and what remains

A filter had room for three times the keys that were present. Timers that outlive one checkpoint filled it within seconds, and each new one scanned their tombstones twice.
It now grows with the keys that have passed through it, up to 160 KB. In `BlockStoreTest` that takes the scans from 70 to under 20.

The rest is spread thin. `testing/primary-cost/run` gives 86 and 102 µs, or 1.19 times, with 807 and 1,160 bytes logged. In a profile of overloaded nodes with 3 million timers waiting, finding and writing pins took 18 µs an order,
of which 9 were reads of the store, and the timer's own rows took 9. Every replica also follows four more steps. RocksDB was still merging the waiting timers, for 37 µs.

| Not built | Gain on paper | Why not |
|---|---|---|
| Write a pin without reading it | 9 µs | A key would have a value in two buckets, which the stored format forbids |
| Pin only once a timer is some seconds old | 18 µs here | It needs a new stored field, and real payments take longer, so their records would be written twice |
| Waiting timers in a column family of their own | About 6 µs at the peak, with 10 million | It changes the store's layout |
