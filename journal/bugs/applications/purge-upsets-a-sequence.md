# A purge broke a sequence's order, or sent the call that it should erase

Status: fixed.

**Found by** outside checks by models.

**How it showed.** After a run had emitted an event and purged, two later events overtook each other. With a busy queue that run's event was lost. A purge in the sequence's own handler sent the next call, with the customer's address. A saga miscounted its steps in the same way.

**Cause.** A purge erased the library's records, but left the run's effects, whose outcomes then moved a queue that had not counted them.

**Fix.** A purge takes back the effects of sequences and the undos that its run has emitted. Each library then emits its own again, through `afterPurge`. A worker needs the new package for this.

**Test.** `StoringIsEmittingTest.whatARunEmitsBeforeItsPurgeLeavesInOrder` and `aPurgeInTheHandlerErasesTheCallWhoseTurnHadCome`, the test kit's `StoredEffectsTest`, and `stored.test.ts`.
