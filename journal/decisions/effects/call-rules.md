# One owner of a call's fate

Status: in force.

The rules are in the module `calls`, and the outbox asks them through `outbox/fate`. The last sections say how it was switched, and what that changed.

## The problem

"May this call be sent, and may it have acted?" had no owner. At b3d71c79, 17 classes changed a call's 24 mutable fields, ten predicates meant "it may have acted", and 30 of the last 433 bugs were about that question. Each fix added a flag in one class, of which the others did not learn. Seeds find such bugs slowly: a wrong withdrawal that was [put back on purpose](held-refusals.md) passed 1,500 of them.

## The design

    CallRules.next(state, terms, protection, time) -> Action | Wait | Park
    CallRules.after(state, event)                  -> state
    CallRules.objection(state, order, isQuiet)     -> why an operator must wait
    state.mayHaveActed(), state.progress(due), CallState.of(progress, ...)

Every step is an enum's constant. `CallState.UNSENT` with no terms returns its protection's first step after one test, and reads no clock.

| Option for the state | Result |
|---|---|
| A sealed type: `Unsent`, `Sending`, `InDoubt(cause)`, `Repeating` and so on | The first sketch. A full restart is no cause beside the others: a release ends it, leaves any other doubt standing, and can come in any phase. Being a repeat also outlasts every phase. Most types would have had both fields. |
| **A phase, and four facts:** doubt, mark, restart, repeat | Chosen. "Back to the state before" is then a change of phase alone. |

Two things in that sketch were wrong. A third party's attempt has two steps, `MARK` and then `SEND`, because the mark takes time to commit and everything is checked again. And a refusal after a restart is no doubt, but a [held refusal](held-refusals.md).

| State | Stored as |
|---|---|
| No mark: unsent, repeating, or any fenced call | `Plain` |
| `MARKED`, `SENDING`, or in doubt | `Marked`, with `rejected` if it is waiting and its doubt is `REJECTED` |
| Waiting with a held refusal | `Marked`, with that refusal |
| `Unknown`, `Answered` | The same. An unknown call's text is its reason's code, which a detail may follow. A tagged field was planned, but the text had two codes already. |

A doubt's cause is not stored. A loaded mark reads as `UNANSWERED`, since no rule for third parties tells the others from that.

## The exploration

`ExplorationTest` visits every state of one call, its row, its service, the network, the time and an operator. The service and the operator know nothing of the rules. The number of faults has no bound.

| Troubles | May need of an operator | Fenced | Keyed | At most once |
|---|---|---:|---:|---:|
| All | A decision | 97,384 | 1,685,366 | 102,372 |
| Everyday ones: 429s, refusals, cancellations, deadlines, spills, bad clocks, a new address, hand-overs between attempts | Nothing | 280 | 1,366 | 954 |
| Those, and power cuts between attempts | A release | 764 | 6,343 | 1,074 |
| Losses and fail-overs; for a key, while it is young and replays are marked | Nothing | 1,218 | 378 | |

That is 1,897,499 states, in 15 to 21 s on a busy machine. In each, the service has decided the call at most once, a logged outcome is true, and `mayHaveActed` is false only if the call has not succeeded. No call starts after its terms have ended, unless one may have acted. The ordinary moves form no cycle and stop only at an outcome, so every state ends in every order, with an operator who acts only when asked.

**What failed.** The first model had a committed row and an uncommitted one, and carried a snapshot for a later rollback. A keyed call had 1.3 million states with no rollback, and one rollback did not finish in three minutes. Two changes cured that:

- Every change commits at once. Nothing leaves before its row commits, so a change that a fail-over loses equals one that the fail-over preceded. That and forgetting an answered call's past left 250,000 states, but one rollback still did not finish.
- A lost history leaves only its *aftermath*: the service's state, the late requests, the time and the address. The explorer finds the aftermaths that can follow each state, and takes the log back from each.

**What it leaves out.** Two calls that meet. A restore's ledger, a return to an abandoned history, and a rollback inside a history that is itself lost. A receiver that loses its store. A second change of address. The group's clock. A gateway that forges a reply, another action's `duplicate` after a doubt, and an operator who errs. The destination's holds, which only delay.

**It can fail.** `PlantedMistakesTest` wraps the rules in 34 mistakes. Each must break the promise that it names, in a scenario that the true rules pass. The longest run has 14 moves.

We also changed 22 conditions in the source, one at a time. The exploration caught 10, and a unit test one. The other 11 guard against what the model leaves out, or spare a wait or a call, so `CallRulesTest` now has a case for each.

## What it found

| Finding | How | Fixed in |
|---|---|---|
| [A lost history's key was trusted at a new address](../../bugs/effects/lost-call-is-repeated-at-a-new-account.md) | Writing `Protection`. The exploration shows it in 3 moves. | Both |
| [An operator could give a call up while a lost history's attempt ran](../../bugs/effects/held-call-is-given-up-while-a-lost-one-runs.md) | Writing the one predicate; 3 moves | Both |
| After disks were put back, an address changed and the log was restored, only the second lost history's address counted | The exploration, in the first draft of these rules | Both, by the switch |

## The switch

The rules were older than several mends of the outbox, so they were brought up to date first:

| Mend | In the rules |
|---|---|
| No repeat under a chosen key, or under a dropped call's `once` key | `KEY_SHARED`, with an objection to `Repeat`. The model's provider can now hold another call's answer, and a planted mistake shows that. |
| An outcome ends a held refusal | They had that already, since an answered call has no mark. That bug could not have been written with them. |
| A former primary's calls stop with its view | Nothing. It is a part of `isQuiet`, which the outbox supplies. |

They had also forgotten too much of a call that has ended. An operator may give up a call in doubt, and the outcome must still say that it may have acted. An unknown call whose attempts were all turned away may be given up without naming its state. So both keep a doubt.

**The comparison ran the other way round from the plan.** The plan was to derive a state from the old fields at each decision. That checks the rules, but not the code that feeds them, which is where a switch goes wrong. So the outbox was switched first, on a branch. A copy of the old rules then ran beside it with fields of its own, fed the same rows and replies. [The patch](call-rules-comparison.patch) applies to `f37fb22b`.

It compared each step, verdict, mark, logged row, loaded row, report and objection: 2.6 million in 1,500 seeds, and 10.8 million in the engine's tests. No seed failed.

| What differed | Times in the seeds | Kept |
|---|---:|---|
| A fenced call with no terms is unsent once its receiver lacks it | 7,294 in the first 300 | **The old rule,** which is stricter. An operator's test names its state as `in-doubt`. Only a spill no longer puts such a call in doubt. |
| An unknown call of a timer did not wait for a lost history's attempt | 1 | **The old rule.** This was [a bug of the switch](../../bugs/effects/unknown-call-forgets-its-restart.md), which no checker saw. |
| A repeat, or a call that a restart holds, is not resolved while earlier calls may run | 12 | The new, which is stricter |
| A restored call is unknown if two lost histories had two addresses | 23 | The same |
| A restart whose last entry had no time counts as long ago | 12 | The same |
| A key ends a millisecond sooner | 8 | The same |
| "May have acted" is shown for a released refusal until it is believed, and for a call that its receiver may have lost | 73 | The same |
| It is no longer shown after a service's own final refusal, or for an unsent call that is given up | 1,022 | The new. The exploration shows that it is true. |

Nine more comparisons in the first 300 seeds and 24 in the rest met a first mark that is stale at once, which both then lift. Another 65 were the comparison looking at a row before the loader had logged it.

**The 53 refusals to resolve that an earlier comparison left untraced** have two causes. Of 2,382 such refusals, 419 met an answer that was not logged yet, to which the rules object as `ANSWERED`; that comparison had taken its phase for waiting. Another 43 met a fenced call between its reservation and its second half. The rules would allow that order, since nothing has acted. The outbox still refuses it, because the call holds a permit. The other 1,920 were marked or in flight.

### Where the outbox takes a step later than the rules allow

- **A step that depends on this node's settings waits for the call's turn:** no key, a moved key, a lapsed key. A node that lacks the destination has no address for it, and would otherwise make all of its keyed calls in doubt unknown. A paused destination takes none either, so an operator can still put a wrong setting back.
- **A withdrawal waits until the call's row says that it is cancelled,** since a purge's erasure goes by that.
- **No hold but a pause** lets it withdraw or believe.

Each key of a restart now goes by its own age. One reader of a sentence is left: releases before level 12 said in a hold's words that keys were too old, and data below level 8 has no other trace of that.

`LostHistories` tells a call of a release, a new address or a receiver's loss when the call is next looked at, so none of those visits any call.

### What it gained, and what it costs

| For one call | Before | Aim | Now |
|---|---:|---:|---:|
| Mutable fields of `OpenEffect` | 24 | 10 | 19, of which one is its fate |
| Classes that can change its fate | 17 | 1 | 1. Eleven report events to it. |
| Predicates for "it may have acted" | 10 | 1 | 2: `mayHaveActed`, and `isInDoubt` for the part that terms cannot stop |
| Classes that can make it unknown | 11 | 1 | 1, and a restore, which emits calls as unknown |
| Lines of product code | | 600 fewer | 78 more, beside the 800 of the rules |

The wrong guess was the lines. The old code was dense, and reading replies as events takes as many lines as judging them did.

**The switch by itself costs a primary 4 to 6%.** These are 100 rounds of `testing/primary-cost` with the plain jar, on a busy machine. An earlier run of 40 rounds gave 0.97 and 1.08.

| | Time, against the commit before | Allocation an order |
|---|---:|---:|
| Payment and courier are third parties | 1.04 | 26,728 to 27,230 bytes |
| All are fenced | 1.06 | 24,560 to 25,134 bytes |

Deciding on an unsent call is one branch, as planned. But each of its two or three events makes a new state, where the old code set a field. [The straight path](straight-path.md) took that away: it asks the rules once for a run of calls, and a success makes no state.

**Planted mistakes.** Seven patches were rewritten for the new code. The simulator catches them at seeds 7 (18), 79 (24), 2 (25), 182 (70e), 1 (71a) and 246 (71x), and a script catches 92e.
