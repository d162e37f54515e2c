# A repeat that was cancelled before it was sent still acted

Status: fixed.

**Found by** a model, as a lead, and then shown in a test. An operator repeated an unknown call during a pause, and the application cancelled it. It was sent when the pause ended.

**Cause.** Only a call that could be withdrawn was stopped, and a repeated one cannot be, since it may have acted before.

**Fix.** It is stopped, and is unknown again. The row notes how many repeats preceded its cancellation, so a later repeat still overrules that.

**Test.** `SharedKeyWithdrawalTest.aRepeatThatIsCancelledUnsentIsUnknownUntilItIsRepeatedAgain`.
