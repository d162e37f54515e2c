# A view beside another read could not be copied

Status: obsolete since [A closed set of types, and no lossy write](../../decisions/values/closed-set-of-types.md).

**Found by** a model, testing from outside.

**How it showed.** With one jar, a run put a typed part of an order in a label, and wrote the order back whole through a class with a `Map`. It got 500. So did a run that copied from a view that cannot be written.

**Cause.** Any put of the source counted as a move of the map's fields. To find an object's place, its view was written.

**Fix.** Unknown fields [no longer go to another record](moves-drop-newer-fields.md). So a copy needs no object's place.

**Cost.** An older jar's copy or move lacks the newer fields, as in every release.

**Test.** `SeveralReadsTest.aViewsObjectIsCopiedThoughItsRecordIsRewrittenAsMaps` and `anObjectMovesOutOfAViewThatCannotBeWritten`.
