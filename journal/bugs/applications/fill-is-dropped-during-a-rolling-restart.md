# A filled call was dropped during a rolling restart

Status: fixed.

**Found by** a model, testing from outside.

A node with an older cluster file withdrew a capture for good.

**Cause.** Its refusal of the path counted as an answer that does not fit.

**Fix.** If the file allows no such call whatever the answer, the outcome waits.

**Test.** `AcceptedWorkTest.aFilledCallWaitsForANodeWhoseFileAllowsIt`.
