# One owner of a call's fate

Status: in force.

The rules are in the module `calls`. **The outbox does not use them yet.** The last two sections say where the two differ, and how to switch.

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
| `Unknown`, `Answered` | The same. `Park.code()` is for a tagged field, which the switch adds. |

A doubt's cause is not stored. A loaded mark reads as `UNANSWERED`, since no rule for third parties tells the others from that.

## The exploration

`ExplorationTest` visits every state of one call, its row, its service, the network, the time and an operator. The service and the operator know nothing of the rules. The number of faults has no bound.

| Troubles | May need of an operator | Fenced | Keyed | At most once |
|---|---|---:|---:|---:|
| All | A decision | 89,432 | 1,644,674 | 97,918 |
| Everyday ones: 429s, refusals, cancellations, deadlines, spills, bad clocks, a new address, hand-overs between attempts | Nothing | 280 | 1,366 | 954 |
| Those, and power cuts between attempts | A release | 764 | 6,343 | 1,074 |
| Losses and fail-overs; for a key, while it is young and replays are marked | Nothing | 1,218 | 378 | |

That is 1,844,401 states, in 15 to 21 s on a busy machine. In each, the service has decided the call at most once, a logged outcome is true, and `mayHaveActed` is false only if the call has not succeeded. No call starts after its terms have ended, unless one may have acted. The ordinary moves form no cycle and stop only at an outcome, so every state ends in every order, with an operator who acts only when asked.

**What failed.** The first model had a committed row and an uncommitted one, and carried a snapshot for a later rollback. A keyed call had 1.3 million states with no rollback, and one rollback did not finish in three minutes. Two changes cured that:

- Every change commits at once. Nothing leaves before its row commits, so a change that a fail-over loses equals one that the fail-over preceded. That and forgetting an answered call's past left 250,000 states, but one rollback still did not finish.
- A lost history leaves only its *aftermath*: the service's state, the late requests, the time and the address. The explorer finds the aftermaths that can follow each state, and takes the log back from each.

**What it leaves out.** Two calls that meet. A restore's ledger, a return to an abandoned history, and a rollback inside a history that is itself lost. A receiver that loses its store. A second change of address. The group's clock. A gateway that forges a reply, another action's `duplicate` after a doubt, and an operator who errs. The destination's holds, which only delay.

**It can fail.** `PlantedMistakesTest` wraps the rules in 33 mistakes. Each must break the promise that it names, in a scenario that the true rules pass. The longest run has 14 moves.

We also changed 22 conditions in the source, one at a time. The exploration caught 10, and a unit test one. The other 11 guard against what the model leaves out, or spare a wait or a call, so `CallRulesTest` now has a case for each.

## What it found

| Finding | How | Fixed in |
|---|---|---|
| [A lost history's key was trusted at a new address](../../bugs/effects/lost-call-is-repeated-at-a-new-account.md) | Writing `Protection`. The exploration shows it in 3 moves. | Both |
| [An operator could give a call up while a lost history's attempt ran](../../bugs/effects/held-call-is-given-up-while-a-lost-one-runs.md) | Writing the one predicate; 3 moves | Both |
| After disks were put back, an address changed and the log was restored, only the second lost history's address counted | The exploration, in the first draft of these rules | The rules. See difference 7. |

## Where the outbox and the rules differ

A throwaway build ran the rules beside the outbox, in the engine's tests and 400 seeds: 8.3 million comparisons. The rules threw in none. The counts are from that run.

| | The outbox | The rules | Seen |
|---|---|---|---:|
| 1 | A fenced call with no terms stays in doubt when its receiver lacks it | It is unsent, so a purge can withdraw it | 48,892 |
| 2 | Finds a lapsed or moved key, or unsure clocks, once the call has its turn, its mark or its connection | Say so at once | About 1,700 |
| 3 | Logs a cancellation in the call's row before it withdraws it | Withdraw as soon as the terms have ended | About 190 |
| 4 | Once one key is too old after a restart, every keyed call waits. It knows that by comparing the hold's text. | Each goes by its own age | 6 |
| 5 | An inherited repeat that has not been sent can be resolved at once | It waits for earlier calls, like all that may have acted | 3 |
| 6 | Below level 12 a refusal after a restart is unknown | Always hold it | 1 |
| 7 | A restore's mark ignores an unreleased restart's address. The release that a restore needs answers for that restart too. | The call becomes unknown | Not compared |
| 8 | A restart whose last entry had no time counts as recent | It counts as long ago | 0 |
| 9 | Reports a marked call as "may have acted" | It has not, until it is sent | Not compared |
| 10 | An unknown effect's reason quotes the status and the address | A code. The caller adds those to the text. | Not compared |

Another 99 differences are put down to the comparison. It could not see a first `closed` (41), or an excused sequence (3), which showed that the rules lacked `RECEIVER_LOST`. Two were `InheritedMarks.updateKey`, by their kind. In 53 the outbox refused to resolve a call that it showed as in flight and the comparison took for waiting, probably one whose answer was not logged yet. Those were not traced.

## The comparison, and then the switch

**1. Compare.** Derive a `CallState` from an `OpenEffect` at each decision, and keep none. Then one difference cannot spread. Check that `next` gives the old decision, and that `after` gives the old result. First make the outbox behave as the rules do in differences 1, 4, 5, 7 and 8, one commit for each. Allow 2, 3 and 6 by name, and fail on any other, in the engine's tests and 20,000 seeds.

| Input | From |
|---|---|
| Phase | `Stage`: `MARKING` with a mark is `MARKED`; `IN_FLIGHT` is `SENDING`; `CHECKING` is `UNASKED`, or `UNASKED_ID` if `timesUncertain` is above 0; `HANDLING` is `Answered`; the rest wait |
| Doubt | `OpenEffect.doubt`. While `CHECKING` it is `RESTORE` if `RestoreDoubts.covers`, else `EARLIER_VIEW`. `FencedProtocol.saidClosed` gives `SAID_CLOSED`. |
| `Restarted` | `RestartCheck.isUnreleased`, fenced calls too, unless `wasRepeatedInThisView`. Its time is `FullRestart.sinceMillis`. Its address is the present one, or any other if `mayHaveGoneElsewhere`. |
| Terms | `CallTerms.of`, or `CANCELLED` if `Cancellations.covers` |
| Protection | `FENCE`; a key if `Destination.honoursKey`; else none. The address is `keyScope`. The lifetime is the declared one, but the record's for a restart, and for a mark that has none. |
| Time | `AgreedTime`, with the greatest number for an unknown latest; `GroupClock.elapsedSince` the mark |

| Old code | Rule |
|---|---|
| `Withdrawals.stops`, `isDue`, `isUndone`, `tryWithdraw`; `OpenEffect.isCertainlyUndone`, `awaitsWithdrawal`, `isBeingRepeated`, `isRecalled` | The terms in `atItsTurn`: `WITHDRAW`, `RECALLED`, `RELEASE`, `CLOCKS` |
| `RestartCheck.holds`, `holdsWithdrawal`, `isKeyRemembered`, `believesRefusal`; `OpenEffect.onKeyUnusable` | `afterRestart`, and `BELIEVE` |
| `ThirdPartyProtocol.hazard`, `keyMillisLeft`, `keyEndMillis`, `isInScope`; the at-most-once cases of `doubt` and `EffectLoader.inherit` | `inDoubt` and `keyOf` |
| `Scheduler.mayStart` in `Dispatcher.startNext`, and again in `send` | `next` while `WAITING`, and while `MARKED` |
| `ThirdPartyProtocol.mark`, `RestartCheck.backdate`, `Marked.reopened` | `Marking` |
| `Dispatcher.liftUnusedMarks`, `callOff` | `NOTHING_DONE` while `MARKED` |
| `judgeRefusal`, `beWary`; `judgeDuplicate` | `Refused`, with `Reading.replay` or `hasRun` as its evidence; `Duplicate` |
| The rest of `ThirdPartyProtocol.judge` | `DONE` is `Verdict`. `RETRY`, `Unsent` and a failure that was not taken are `NOTHING_DONE`. `DOUBT` is `TURNED_AWAY` or `NO_ANSWER`, as is a refusal that `AddressState.believes` rejects. `UNKNOWN` is `NO_VERDICT`. |
| `FencedProtocol.judge` | `Accepted` is `Verdict`, and `Closed` is `ID_CLOSED`. `Reserved`, `Unsent`, a dry run and a failure that was not taken are `NOTHING_DONE`. All else is `NO_ANSWER`. |
| `TakeOver.sort`, `Withdrawals.onUntaken` | `Verdict`, `IN_PROGRESS`, and `NOT_TAKEN`, or `NOT_FOUND` through `reservedThrough` |
| `Sequences.excused`, in `Withdrawals.isUndone` | `RECEIVER_LOST` |
| `Doubt.ofStored`, `StoredEffects.noteUndone`, `EffectLoader.inherit` | `CallState.of`, and `INHERITED` |
| `InheritedMarks.markIfRestored`; `makeUnknownIfUncertain`, and the question after a fenced `repeat` | `Restored`; `IdInDoubt`, which a third party's call gets only until it is repeated |
| `ProgressLog.afterAttempts` | `CallState.progress` |
| `EffectReports.unseenCall`; the stages in `OperatorControls.objection` | `objection`. `UnansweredCalls` and `FormerPrimaries` give `isQuiet`. |
| `EffectReports.describe`, `mayFollowAction`, `maybeSentUnlogged` | `mayHaveActed`, or a rollback's hold |

**2. Switch,** in commits that change no behaviour:

1. Give `OpenEffect` one `CallState` in place of `doubt`, `heldRefusal`, `firstRefusalMillis` and `repeatedInThisView`. Make the judges produce events.
2. Put the loader's events in one class, `LostHistories`. Tell a call of a release when its turn comes, so that a release visits nothing.
3. Let `Scheduler` and `Dispatcher` act on `next`. Delete `RestartCheck`, `InheritedMarks`, `Doubt`, the verdicts of `CallProtocol`, and the predicates above.
4. Store `Park.code()` in a tagged field, and carry the planted mistakes over.

**What stays outside the rules.** The holds: none but a pause lets the caller withdraw or believe. Logging `Hold.RESTART` when a call waits for `RELEASE`. `CallStop` and `CallDeadline`, as the last checks before the first byte. `InheritedMarks.updateKey`, and making a former chosen key unknown, both of which change the row before it is loaded. The breaker, the alarms and all pacing. The states and counts that an operator names.

**A fresh call's slot** stands for `UNSENT`, for that state after `Marking`, or for either after `SENT`. The calls of one entry share a mark, so one `next` checks it for all of them. At any event but a `Verdict`, and when a cancellation covers it, replay those one or two events from `UNSENT` and go on with the result. A call that has terms, or that a restart or a restore covers, never gets a slot.
