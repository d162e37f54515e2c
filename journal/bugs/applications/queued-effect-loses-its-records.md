# A queued effect's handler did not find its records

Status: fixed.

**Found by** an outside check by a model.

**How it showed.** Two commands each wrote a record with a lifetime and emitted an event, during an outage. The second event's handler found nothing.

**Cause.** Only an open effect or a timer kept names, and the run that queued an effect counted as ended.

**Fix.** An open effect of a sequence or a saga keeps its whole key, and so does all that follows from a stored effect. A chain that queues behind a later command's effect holds the watermark until that has closed. See [the rule](../../decisions/applications/storing-is-emitting.md).

**Test.** `StoringIsEmittingTest.theHandlerAndItsFollowOnsAndTimersFindTheRecordsOfTheStoringRun`, `anOldChainThatQueuesBehindANewerOneKeepsItsRecords` and `aSagasLastHandlerFindsTheRecordsOfTheRunThatBeganToUndo`. The test kit has `StoredEffectsTest`.
