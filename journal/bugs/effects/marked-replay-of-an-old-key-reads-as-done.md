# A marked replay under a key from before an upgrade read as a success

Status: fixed.

**Found by** a model that tested from outside.

**How it showed.** After an upgrade from 2521bc68, a refund used an old charge's key, and got the charge's answer with `idempotent-replayed: true`. It succeeded if it was emitted twice, or if its first answer was lost.

**Cause.** [The guard for such keys](key-chosen-before-an-upgrade-has-no-claim.md) took a replay for the call's own whenever an attempt or an equal call might have acted. Those may have got the old answer too.

**Fix.** While the guard lasts, a replay is believed only once an equal call has been answered, or after an operator's `repeat`.

**Cost.** For twice `key-lifetime` after an upgrade from level 3 or 4, a call with a chosen key whose answer is lost becomes unknown. So may one that runs beside an equal call.

**Tests.** `SharedKeyUpgradeTest.norIsItAfterALostAnswerOrForAnEqualCall` and `butItIsOnceAnEqualCallHasHadAFirstAnswer`.
