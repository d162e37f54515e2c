# An effect that was never made was said to be closed at its receiver

Status: fixed.

**Found by** a model, reading the code.

**How it showed.** After a restore an operator repeated an uncertain fenced effect. It became unknown again, with "the receiver has closed it, and forgotten its outcome". That suggests resolving it as done, but the ID had been another action's.

**Cause.** Only the take-over knew that [an uncertain effect's ID may be another's](../restore/restored-tail-takes-anothers-outcome.md), and a receiver lists no closed ID there.

**Fix.** The answer "closed" gives the take-over's reason too.

**Cost.** None.

**Test.** `UncertainEffectsTest.anIdThatAnotherActionHasClosedIsNotSaidToBeThisOnes`.
