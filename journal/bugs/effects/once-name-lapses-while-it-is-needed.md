# A once name lapsed while something still needed it

Status: fixed.

**Found by** outside checks by models, on real nodes with `idempotency-retention` scaled down to seconds. In each case a card was refunded twice.

| Who needed the name | Cause |
|---|---|
| A webhook's event that was refused while the name's call was open | The row was permanent already, so nothing was written, and closing the call gave it a lifetime. |
| A timer's command that hung after `hasEmitted` | Only some of a run's ends kept the names that it had met. |
| A saga's undo, after a refund by hand under its name | Nothing told the row that a stored effect bore the name. |
| A follower in the built-in outbox | The same |

Looking for the same mistake showed it in a run that is left behind or held back, in a wait's timeout that refuses, and at a worker that falls silent once it has been told of the name.

**Fix.** [Each holder has a fact of its own](../../decisions/effects/a-name-lasts-while-it-is-needed.md).

**Tests.** `NeededNamesTest`, and `OutboxApplicationTest.aFollowerWatchesItsNameUntilItsTurn`.
