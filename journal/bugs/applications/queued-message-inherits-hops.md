# A sequence lost its 33rd transfer

Status: fixed.

**Found by** an outside check by a model.

**How it showed.** Two accounts paid each other in turn, each time by a new command whose message queued behind an event. The 33rd credit got 508 and never ran. A queued call also carried another command's trace.

**Cause.** A stored effect took its hops and its trace from the run that released it, so the count climbed across unrelated commands.

**Fix.** Both travel in the effect's origin, by [the rule](../../decisions/applications/storing-is-emitting.md). An origin of level 12 has neither.

**Test.** `StoringIsEmittingTest.aClientsMessageHasNoHopsOfTheCallThatItWaitedFor` and `eachQueuedCallHasTheTraceOfItsOwnCommand`. Planted mistake 73m.
