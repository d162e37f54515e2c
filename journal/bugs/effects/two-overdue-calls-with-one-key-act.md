# Two overdue calls with one key acted

Status: fixed.

**Found by** a model that did not write the code, testing real processes from outside. Both deadlines passed while connections were refused. Both calls were sent 12 s later.

**Cause.** The first to give the key back found the second as a holder, so it went on and pinned the row. The second then found the pin.

**Fix.** A cancelled effect [waits for the other holder's report](../../decisions/effects/doubt-belongs-to-the-action.md), and takes no key.

**Test.** `SharedKeyWithdrawalTest.aCancelledEffectEndsAsTheOtherDoesAfterAnOutage`.
