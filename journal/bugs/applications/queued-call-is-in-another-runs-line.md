# A queued call was in another run's line of history

Status: fixed.

**Found by** a model, reading the code.

**How it showed.** The command that queued a call showed none, and the outcome before it showed that call.

**Cause.** The history noted an effect when it was emitted.

**Fix.** It notes a sequence's effect when that is checked. A call that an earlier release queued is in no line.

**Test.** The test kit's `StoredEffectsTest.aCallIsInTheLineOfTheRunThatQueuedIt`, and `stored.test.ts`.
