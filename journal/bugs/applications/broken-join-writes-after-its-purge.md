# A broken join wrote an answer after its purge

Status: fixed.

**Found by** an outside check by a model.

**How it showed.** A join's second handler purged the key at a refusal. It was then called for the earlier success, and stored a name and a birth date for good. A saga's join stored that success's undo.

**Cause.** One run hands on all the outcomes that have waited, and its loop went on after a purge.

**Fix.** The loop ends at a purge, in both languages. The node keeps a note for an operator that others may have succeeded unheard, as it does when a purge comes between two runs. It cannot tell which outcome purged, so the note may be needless.

**Test.** `StoringIsEmittingTest.aPurgeByABrokenJoinsFailureStoresNoUndoAndTellsAnOperator`, and `stored.test.ts`.
