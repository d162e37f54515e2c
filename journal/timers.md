# Timers

## The problem

An order is mostly waiting: for a payment, for a courier. Without timers a grocery flow needed a clock service beside the cluster.
A timer had to fire once, never early and never after its `unschedule`, and cost an order at most 15% more.

## Where the payload lies

A timer is found by name, to cancel it, and by [due time](due-index.md), to fire it. One of its two rows holds the command and its input.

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
So scheduling counts as a call in its chain, to a destination with no name, and the 8 bytes that [this draws](action-keys.md) are the root of the timer's own chain.

After an inexact restore, the lost history may have fired a timer too, so its unkeyed calls are held. The plan was to end that doubt at the first timer that is due after the restore.
That is wrong for delays: a handler that runs again today and waits an hour has a twin that fired yesterday. Each doubted timer and effect therefore carries the earliest time at which its twin can have run,
and the doubt ends when that passes the time of the release. With a mere flag on effects, a timer that recurs through an outcome handler would have stayed in doubt for ever.
The price is that a timer with absolute times is doubted for up to twice the time that was lost, since Semel cannot tell how a handler computed them.

## What went wrong

- Timers first waited while commits were late, which is judged against the view's quickest commit. A group that had lost its nearby members would have fired none for the rest of the view. They now get one turn a tick meanwhile.
- Keeping a timer's records looked one row up twice. The second look-up could move the row in memory, and the handler's write then went to the old copy. The simulator showed it as a lost command, in its ninth seed. A write in place now checks that the row is still there.
- The first restore under the flows left two declined charges unknown. Semel was right: the lab's partner did not mark its replayed answers, so a refusal after a doubt proved nothing. With that header the same seed passes.
