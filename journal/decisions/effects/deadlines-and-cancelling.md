# Deadlines and cancelling

Status: in force.

## The problem

With a courier answering 429, a cancelled order's booking was sent once the courier recovered. Nothing but an operator could stop a committed effect.
A handler that hears "withdrawn" releases stock or refunds money, so that word must be as true as a service's verdict.

## Finding an effect by its name

| Option | Verdict |
|---|---|
| A row for each name, which the run reads | Not built. An effect with no handler closes outside any run, so it could not update that row without a read. Every named emission would read too. |
| A tombstone that an effect looks up when its turn comes | Not built. Its turn comes only when the service is back, and the handler needs the outcome during the outage. |
| **Blind rows, and a logged request** | Emitting inserts a row, and closing deletes it. As a rule both fall between two checkpoints, so the store sees neither. A request commits with its decision, and stops calls until each effect's own row says that it is cancelled. |

The first plan scanned the names through `OrderedRows`, which merges every change since the last checkpoint for each scan. An effect that is not in memory has been
checkpointed with its name, so a map of those in memory and a plain scan of the store cover all. With nothing stored there is no read.

A deadline is a row of the due index that cancels its effect. It goes by the majority's clocks, so one fast clock withdraws nothing. The primary's own clock only stops a call.

## What counts as never having acted

The outbox already knew this for operators, so a withdrawal uses the same doubt. Four cases needed more:

- A fenced receiver's "not taken" after the fence clears the doubt of an inherited effect. It does not after an inexact restore, since the receiver may have closed and forgotten it, nor after an accepted loss of its store.
- A fenced row says nothing of attempts, so an undone effect that leaves memory is noted in a bitmap.
- After a full restart any disk may be a snapshot. A key or a receiver makes a call safe then, but a withdrawal makes no call, so it waits for the release.
- A fenced effect that got a 429 or 503 stays in doubt. Waiting out the lease and then asking looked sufficient, but a question in the same view does not wait for a receiver's open transaction, as raising the fence does. That needs a new call in the protocol, which is not built.

Excusing a sequence used to hold back the destination's calls until it had committed. With a withdrawal in every entry that would have stopped them, so it no longer does.

## Figures

Three real nodes with four groups, on cores shared with other work, and a courier that answers only 429. One run, through the built-in outbox.

| | |
|---|---|
| From a cancellation's reply until its outcome can be read | 11 to 85 ms; 13 ms among 120,000 waiting effects |
| 20,000 cancellations in 2,000 commands, which took 15.4 s to submit | All withdrawn 0.5 s after the last |
| 100,000 effects with one deadline | Withdrawn in 10.4 s |
| Calls once the courier had recovered | None |

An effect with no name and no deadline costs a few tests of one flag, and no bytes.

## Checks

The planted mistakes `71a` to `71c` were caught by seeds 1, 19 and 8. `ExactlyOnce` first failed a run in which the operator discarded a pending withdrawal. It now lets an
operator discard an effect that has a name or a deadline, as it did one that was rejected.

In seed 2041 a lost history had withdrawn a fenced effect, and its receiver had closed the ID. After a restore from an incomplete archive the effect was rightly unknown, but the
simulated operator found no record of it and repeated it for ever. Its reason now says to resolve it as refused, and that operator does so.

Seed 2176 found a false withdrawal. An effect was reserved and acted, and its service was restored to between the two. It dropped the reservation, so a new primary heard "not taken".
That word now counts at a reserving receiver only above the highest sequence that it had seen at the fence, which still covers the backlog of an outage. Without reservations the
action lies in the restored store, and is undone with it. `RestoreNoticed` now accepts a withdrawal in that case alone.

## A rare false alarm of the checker

One seed in about 2,300 failed with "no call starts after its cancellation". The primary had started the call before the cancelling command ran. But `GroupCalls` may lend a fenced call to a helper loop,
and `TrueWithdrawals` dated it by when that loop sent it. Such an effect counts as in flight, so it is not withdrawn. The checker [now dates the call by its lending](../../bugs/testing/lent-call-is-dated-too-late.md).

## Details at 2.0.0

- A cancelled call that waits for the attempt of an operator's `repeat` is not sent, and is unknown again.
- One whose refusal is not believed after a restart of all nodes is not sent again. The release makes that refusal its outcome.
- A fenced call that was open at a fail-over is retried, and not withdrawn, if its receiver makes reservations and has seen this call or a later one.
