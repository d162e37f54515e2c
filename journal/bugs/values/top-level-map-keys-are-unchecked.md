# A bare map lost an entry whose key was written like another

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** A record was a `Map<Long, Integer>`. Its keys came back as strings, so a handler's `merge` added `42` beside `"42"`. Both were stored under one
name, and one count was lost.

**Cause.** The check that a record reads back looked only at the values of a map that is in no class's field.

**Fix.** `put` throws if two of its keys are written alike. The manual says that such keys read back as strings.

**Cost.** Such a handler gets 500 until it keeps its map in a record's field.

**Test.** `HarmlessChangesTest.aBareMapsKeysMayComeBackAsTextButNoTwoAsTheSame`.
