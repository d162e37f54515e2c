# A restore sends a call only if it can prove that safe

Status: partly replaced by [Beside another history, a restore believes only successes](believing-only-successes.md).

**The problem.** A restore sent an open call unless it recognised a reason not to. Four seeds, and eight scripts that a model wrote against real processes, each found a reason that it did not recognise, and something acted twice or read as undone.

## Which open effects may go on

| Option | Why not |
|---|---|
| Pair calls by their command's ID, as before | A timer or a message that runs again gets a new ID. |
| Pair them by key, destination and path, or by their chain's root | A message may go to another key in another group. Its root then differs too, and a ledger sees only one group. This booked twice on real processes. |
| Hold every open effect if any later history exists | Safe, but most open effects of a second restore were open under the same ID in the first. |
| **Ask whether every other history inherited the ID** | Chosen. |

Each restore stores its groups' first metadata in the archive. A history that began with an effect's destination number, history and sequence has that effect, open or closed, and never emits a copy. If every later history did, the ledger and the receiver know all that became of it. Otherwise it takes only a success from the ledger, and is unknown if there is none. Gaps, purges and clocks do not touch this proof. A history whose first metadata is missing has inherited nothing.

Whether a restore is exact is decided for all groups at once, since a run that is made again can reach a group that logged nothing.

## The parting

A restore may turn out to have been wrong: a receiver refuses the release, or the operator finds the `detached` line. The history that it began has then run retries as new commands. The next plan names the earliest such history as its *parting*, and treats that history's start as one more that must have inherited each open effect. Messages and timers are doubted from that time.

Skipping the refused history would be simpler, but loses the retries that it acknowledged. `--incomplete` does not say which history lost its end, so it counts against every one that has not expired. A plan's parting is not found again by later restores from that plan's history.

## Receivers

A restore from a complete archive asks every fenced receiver, with `--at` too, and compares it with the highest sequence that was read. A discarded history's calls have a source of their own. We first meant to give each destination a list of other sources to ask about. Keeping those histories' destination numbers as retired numbers needs no new call or format, and raises their fences as well.

## What is carried over

The ledger gives the new history what the outside world knows: answers, attempts and claims on keys. It does not give it the dropped history's decisions, such as a cancellation.

## What it costs

- After a second restore to an earlier time, the open effects that a discarded history did not inherit are unknown.
- `--incomplete` within a retention of an earlier restore makes every open effect unknown that was emitted since. Restored timers are doubted for as long again as that history ran.
- The findings also list the follow-ons of kept commands. One that was cancelled as it was emitted is listed as withdrawn later, even if the cancellation is kept.
- Every node must build the same first state, so a plan records its release's feature level, and another release refuses to go on with it.
- A restore to the end of a complete archive needs no more of an operator than before, apart from `semel timers resume` where there were no timers. Commands and calls pay nothing.

## As built in 2.0.0

With `stable-names`:

Calls still become unknown if the ledger has a different call with their key, if their chain has had several outcome handlers waiting at once, or if their command may first have run in another [period](../../../docs/idempotency-keys.md#generated-keys). Releases below feature level 8 did not log the length of those periods. So after an incomplete restore of their archives, generated keys are held for every command that arrives before the release, whatever you declare.

In a restore to an earlier time:

If the ledger has [a gap](../../../docs/backup.md#when-the-archive-fails), the command demands `--incomplete`, and reads on from the next checkpoint. A call that began and ended inside the gap is listed as `in-a-gap`, with only its ID and destination. So is one that was open at the restored time and ended there, with its path and body: it may have been cancelled. An ID that ends in `-0` stands for any call to that destination which an operator of a later history repeated inside a gap.
