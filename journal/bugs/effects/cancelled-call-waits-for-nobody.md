# A cancelled call waited for nobody

Status: fixed.

**Found by** a model that did not write the code, testing real processes from outside. A cancelled call waited "for the end of another effect with its key" after an operator had resolved that effect. So did nine equal calls that all became overdue in an outage. Only `key-lifetime` would have ended the wait.

**Cause.** [The wait for a holder's report](../../decisions/effects/doubt-belongs-to-the-action.md) guessed that a shared key has a holder who will report. An operator's word on an effect in doubt made no report, and a ninth holder pins the row without being named.

**Fix.** A holder that closes with no answer to fetch, and may have acted, leaves the row and pins it. A cancelled effect that finds a pinned row with no holder and no answer becomes unknown. Storing "no report will help" in the row was rejected, because a live effect would then take a `duplicate` for a success. [A report that is lost](cancelled-call-waits-for-a-lost-report.md) causes the same wait, and is open.

**Test.** `SharedKeyWithdrawalTest.aCancelledEffectIsUnknownOnceAnOperatorEndsTheOtherInDoubt` and `moreCancelledEffectsThanARowNamesDoNotWaitForEachOther`.
