# A view beside another read could not be copied

**Found by** a model, testing from outside.

**How it showed.** With one jar, a run put a typed part of an order in a label, and wrote the order back whole through a class with a `Map`. It got 500. So did a run that copied from a view that cannot be written.

**Cause.** Any put of the source counted as a move of the map's fields. To find an object's place, its view was written.

**Fix.** A field in doubt stays behind if the source's last version still has every value of that name. An object of a view that cannot be written has no known place, so its fields are matched by name.

**Cost.** A run that also changes such a value still fails. The changelog has the step.

**Test.** `SeveralReadsTest.aFieldThatWasAlsoReadInAMapIsInNoDoubtIfItsRecordKeepsIt` and `anObjectMovesOutOfAViewThatCannotBeWritten`.
