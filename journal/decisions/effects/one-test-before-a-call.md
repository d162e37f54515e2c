# One test before a call

Status: partly replaced by [One owner of a call's fate](call-rules.md).

**Problem.** Five places each asked their own list of questions before a call, and a fenced call had no last check. [Cancelled calls were written](../../bugs/effects/cancelled-call-is-written-later.md), and [overdue ones marked](../../bugs/effects/call-cancelled-before-it-was-emitted-acts.md).

`Scheduler.mayStart` now answers before a mark, before a send and after a claim. Once a sender has the call, it asks a `CallStop` just before the first byte.

| Option for that last check | Result |
|---|---|
| Ask the cancellations | A lent call is on another thread. |
| Make it part of the `Deadline` | Over HTTP/2, a deadline that fails after encoding ends the connection, and leaves other calls unknown: 3 of 10,236 in one run. Deadlines would also end fenced calls' large writes. |
| A flag in the open effect | A cache miss for each call, and a call that outlives its view would keep that whole engine in memory. |
| **One small set of stopped sequences for each destination** | Chosen. It is nearly always empty, and a call with no deadline allocates nothing for it. |

A cancellation adds to the set in the entry that logs it, because the sweep that follows is lazy. An effect's own deadline moved into the stop too. It still ends an HTTP/2 connection if the process then pauses for over 100 ms while encoding.

A stopped call says nothing of the service, so it is not counted as a failure. Otherwise a pause would make its destination look unreachable.

The first version gave the stop its own idea of "certainly undone", which left out effects that a restored receiver may have lost. The simulator found within 15 seeds that such an effect was sent and stopped without end.

Two planted mistakes show that the new checks can fail. Seed 7 caught a stop that ignores cancellations, and seed 99 an expired lease that leaves no doubt.
