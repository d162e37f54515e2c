# A drained node with a full disk kept its group

Status: fixed.

**Found by** a model that tested from outside.

**How it showed.** A draining primary's disk filled while a call was in flight. After 93 s it still led, and commands got 429. With no drain it left in 4 s.

**Cause.** The drain hid the full disk as a reason to leave, so the hand-over counted as [one that can wait](optional-move-drops-slow-calls.md). It waited for an answer that had no room to be logged.

**Fix.** No change waits over 3 s for answers that the log does not take. The node then left in 12 s, in one run.

**Test.** `CallDrainTest.aChangeThatCanWaitDoesNotWaitForAnswersThatTheLogNeverTakes`.
