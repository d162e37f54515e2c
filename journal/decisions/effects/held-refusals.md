# A refusal that waits for a release is in the log, and becomes the outcome

Status: in force.

## The problem

After every member has restarted, a keyed call's refusal [is not believed](../../bugs/effects/refusal-is-believed-after-a-full-restart.md), since a call of a lost history may have caused it. The call kept its mark, and was sent again after the release. Only a counter in memory said why the mark had stayed. Six bug pages came of that, and three faults were left:

| Fault | Seen |
|---|---|
| The next primary took the mark for a doubt, and retried the call until it was unknown | [20 of 20 declines](../../bugs/effects/hand-over-makes-held-refusals-unknown.md) after one planned hand-over |
| It did so for a cancelled call too, which could then be charged | [Admitted](../../bugs/effects/cancelled-call-is-charged-after-a-restart.md) as a limit of the log |
| A cancelled call became unknown, even after the release | [200 of 200](../../bugs/effects/released-refusals-need-an-operator-each.md) |

## Options

| Option | Result |
|---|---|
| A code in the mark. After the release, send the call again, or withdraw it if it is cancelled. | The first plan. It mends all three, but says "never acted" of a card that the provider has declined. That is [a fixed bug](../../bugs/effects/declined-call-is-withdrawn-after-a-restart.md), and the simulator's `TrueWithdrawals` would have needed an excuse. A release later than `key-lifetime` would still make every call unknown. |
| Keep the refusal in memory, and hand it over at the release | Rejected earlier, because a fail-over loses it and a gateway may have written it |
| **Log the refusal in the mark. The release makes it the outcome.** | Chosen. No call follows the release, so a cancellation, a deadline, a lapsed key and a new address all stop mattering. |

We expected the simulator to show the first option wrong. It did not: with withdrawals allowed, seeds 1 to 1,500 were clean, and so was the pinned seed 6005777, which now runs another story. Seeds rarely bring a full restart, a decline, a cancellation and a release together. The [exploration of the call rules](call-rules.md) shows it in eight moves.

## The rule

Progress 95 is a mark with a refusal, and says that no attempt is in doubt or under way. One more call is made, which a provider may answer with a replay. The row is an ordinary mark while that call runs. Once the destination is released, the refusal is the outcome.

## Attacks

- *A gateway wrote the refusal.* It is held only if it would have been believed with no restart. So the eleventh of a run of identical ones is a doubt, as it always was without a restart. Before, such a run passed uncounted.
- *The second call times out.* The call is in doubt, and the held refusal is dropped.
- *A cancellation finds the second call marked.* Lifting the mark would lose the refusal, and the next primary would withdraw the call. So the row gets its refusal back in the same entry.
- *The second call's key has lapsed or moved, or the next primary's settings give the operation no key.* The call is not made, and the refusal waits.
- *The log is restored.* Another history may have had the call repeated, so the mark becomes an ordinary one.
- *Every member restarts again.* The refusal waits for a release of that restart.
- *A hold other than a pause stands.* The log may be behind, so nothing is believed, as nothing is withdrawn.
- *The group is at level 11.* The mark cannot be stored, so the call is unknown at once. A roll changes every primary, which made such calls unknown anyway.
- *The primary changes while one of the two calls runs.* The call is in doubt, like any keyed call in flight. With a provider that marks no replays it becomes unknown. That is unchanged.

## Cost

The row grows by the answer, up to 64 KiB, and is counted and spilled as a pending outcome is. `OpenEffect` lost a predicate and a rule that guessed why a spilled mark had stayed.

**Tests.** `HeldRefusalsTest`. `FullRestartTest.aRefusedCallThatAwaitsTheReleaseIsNotSentAgainOnceItsKeyIsForgotten` still allows no third call, and now expects the refusal in place of an unknown effect.
