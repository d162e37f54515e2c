# Clearing an alarm sent cancelled calls

Status: fixed.

**Found by** a model that did not write the code, testing real processes from outside. A cancelled, an overdue and a purged call all acted, though none had been sent before.

**Cause.** Clearing took every issued effect for one that the receiver may have lost.

**Fix.** The alarm logs the last sequence, and later effects are not doubted. Nor is one that this primary emitted and never sent.

**Test.** `CancellingTest.clearingAnAlarmSendsNoCallThatWasCancelledUnsent`.
