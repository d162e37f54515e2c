# The first discard of a pending outcome on disk was refused

Status: fixed.

**Found by.** A model, reading the code.

**How it showed.** In a test it got 409, "its handler is about to run".

**Cause.** Reading the effect for the operator also queued its handler.

**Fix.** An effect that is read for an operator waits for the next tick.

**Cost.** None.

**Test.** `BehindABacklogTest.aPendingOutcomeOnDiskIsDiscardedAtTheFirstTry`.
