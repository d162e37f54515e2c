# A join of steps with large undos never ended

Status: fixed.

**Found by** an outside check by a model.

**How it showed.** Sixteen holds with undos of 50 KB succeeded. The last outcome stayed pending, and a cancellation voided none. By reading, a sequence's handler with 64 effects failed only if another effect waited.

**Cause.** One run stores all the undos, and had a handler's limit of 1 MiB. A released effect counted among the handler's 64.

**Fix.** A library's outcome run may decide 4 MiB, and effects with an origin are counted apart.

**Test.** `BookkeepingTest.theLargestJoinOfStepsWithLargeUndosIsUndone`, and `StoringIsEmittingTest.aHandlerMayEmitAllItsEffectsBesideTheOneThatIsReleased`.
