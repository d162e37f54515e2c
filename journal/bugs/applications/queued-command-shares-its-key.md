# A command that only queued shared its keys with an earlier run

Status: fixed.

**Found by** an outside check by a model.

**How it showed.** A renewal ran again after the retention, with the same idempotency key, and queued its charge. The provider replayed the first answer, so two renewals had one charge.

**Cause.** A run that only stored an effect got no command ID. So its idempotency record did not outlast the retention, and the next run drew the same root.

**Fix.** A run that has checked an effect gets an ID, by [the rule](../../decisions/applications/storing-is-emitting.md).

**Test.** `StoringIsEmittingTest.aCommandThatRunsAgainAfterItsRetentionActsAgain`.
