# A broken join could undo a success twice after a history was lost

Status: fixed.

**Found by** a model that had not written joins, by reading. Both cases were then reproduced. No release had them.

A broken join gives an early success to the run of the first failure, and a late one to a run of its own. That depends on timing, and two things went by the run.

| Case | What happened | Now |
|---|---|---|
| The second handler queues a refund in a `Sequence`. Every disk is put back, and the outcomes come in another order. | The refund had another name, so a keyed provider got it under two keys. So did what a join within that handler queued, and what a joined step's handler queued. | All of a join's runs have one name. `turnTo` adds the outcome's index to the origins and joins that follow, and counts them from 0. |
| The lost history has refunded one call, because a second failed. After an incomplete restore an operator rightly finds the third unsent, and gives it `repeat --and-follow-ons`. It is declined. | Its run was free of doubt, and refunded the first call again. | That order is refused for one of several effects in a join that can break. A plain `repeat` holds the refund. |

A run for each kept outcome would have mended both, but a kept outcome has no open effect that could cause one.

The first test passed at first: the engine tests' provider also drops a repeated sequence, which hid the second key. It now counts keys.

**Tests.** `BrokenJoinsTest` and `joins.test.ts`.
