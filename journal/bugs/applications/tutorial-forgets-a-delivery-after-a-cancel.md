# The tutorial forgot a delivery after a cancel

Status: fixed.

**Found by** a model, testing from outside.

The courier's event got 503 for ever.

**Cause.** The client's reason became the order's state.

**Fix.** In Java and in TypeScript, the state follows from the one before, and the reason is a record.

**Test.** `TutorialTest.itsCommandsGiveItsResults`.
