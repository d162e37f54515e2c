# How a view change meets effects in flight

Status: in force.

## The problem

Replication decides who may append. It says nothing about a call that has already left the node. When
a view ends, each effect is in one of these states, and the new primary's log shows only three.

| The effect was | The new log shows | What must happen |
|---|---|---|
| decided, not committed | nothing, or an open effect | It was never sent, so either is fine. |
| committed, not sent | open | Send it. |
| on the wire, or in a paused primary's socket buffer | open | It must land before the new primary looks, or never. |
| taken, with the reply or the acknowledgement lost | open | Learn the outcome; do not act again. |
| acknowledged | closed | Nothing. Its handler's effects are open effects. |

The middle three look alike from inside, so the answer has to come from the receiver.

## Options

1. **Check the view before each call.** A pause can fall between the check and the call. The usual
   remedy for paused lock holders is a rising token that the resource itself checks, and a view is one.
2. **Send every open effect again under its ID.** Safe with a receiver that deduplicates, but 200,000
   effects in doubt become 200,000 calls, at the moment when the service is also catching up.
3. **Log "sending" before each call.** It costs a commit a call and still cannot tell "just before"
   from "just after".
4. **Fence, then ask.** Chosen. The fence freezes the set of effects that old views can have had taken;
   `taken` then lists that set with outcomes, 4,096 to a page. Kafka's transactional producers take
   over in the same order: raise the epoch, then settle what the predecessor left.

The order matters: a list fetched before the fence can miss a call that lands just after it. That call
would still be deduplicated, but it would be sent again.

## Details that turned out to matter

- **An outcome can only meet an open effect.** A primary has one object for each open effect, and one
  part of its lane holds it at a time: a queue, a call, a question or a timer. No second answer exists
  to be dropped. Answers to an earlier view die with that view's engine, and the fold refuses a log
  that closes an effect twice.
- **"Highest sequence below an acknowledged one" must use what was acknowledged when the question
  left.** Against the figure at the time of the reply, a healthy receiver under load would raise it.
- **A lost fence request** would hold a destination for a whole timeout, so the fence is repeated
  every 250 ms, with up to four in flight.
- **Recovered outcomes go in slices of 2,048**, and only while the log has room, because their handlers
  emit new effects: all at once, they would stall the loop and get clients 429s.

## Third parties

They cannot be fenced or asked, so here option 3 is all there is. The first plan was one mark for a
range: "sequences up to N may be sent from time T". Each effect's own row carries the mark instead.

- A range forces calls into sequence order, and after an outage new effects should not queue behind
  the spilled ones.
- One effect's mark can be lifted when its attempt certainly did nothing, and at a planned hand-over.
  With a range, an outage longer than the key lifetime would turn effects that never left into
  *unknown* ones, and so would any view change during an outage of an `at-most-once` service.

The price is that the row, with its body, is logged a second time. Fenced destinations pay nothing.

A key's age is the larger of what the wall clock and the group clock say. The wall clock can jump, and
the group clock stands still while there is no primary; each covers the other. If the wall clock has
fallen behind the group clock by a tenth of the lifetime, the effect is parked rather than guessed at.

## The wait for a fence was too short

A run at 60,000 orders a second failed its audit with one stale-view accept. It had one hand-over, and a
dispatch p99 of 444 ms: a service that was up but behind. The run's detailed output was not kept, so the cause is
inferred: the view opened after 100 ms without that service's fence, and a call of the old view that was already
queued there was taken after a client had seen the new one. No effect was repeated. The audit was left as it is.
A primary now waits 500 ms for a fence that is merely unanswered, and 100 ms only once an attempt has failed. The
price is that a fail-over takes that much longer while a service is silent. A longer stall can still do the same.
