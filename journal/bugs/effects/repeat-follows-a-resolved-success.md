# A repeat is taken after an equal call was resolved as succeeded

Status: obsolete. Chosen keys are gone: [an action is emitted once](../../decisions/effects/emitting-an-action-once.md).

**Found by** a model that tested real processes from outside.

**How it showed.** Two commands emitted one payout under a chosen key that the provider ignores. The first acted and lost its answer, and both became unknown. Once the first was resolved as succeeded, a `repeat` of the second was accepted, and paid again.

**Cause.** Only the provider's own success was reported to the key's group, and an operator's was not.

**Its new form.** The second command gets 409, before and after the resolution, so there is no second effect to repeat (`OnceTest.aNameOutlastsAnUnknownCallAndExpiresOnlyAfterItHasClosed`). An old call with a chosen key is never repeated (`FormerChosenKeysTest`). The script that found it now stops at its first `transact`, which gives `idempotencyKey`.
