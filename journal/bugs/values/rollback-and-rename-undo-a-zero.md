# A rollback and a rename undid a zero

Status: fixed.

**Found by** a model, testing from outside.

An older jar set a limit to 0. The newer jar, which had renamed the field, then read 500 again.

**Cause.** The older jar carried the new name in its map, and wrote the old one beside it. An untouched field and a written 0 are the same bytes, and the reader guessed the first.

**Fix.** A class that has the map stores its renames after its JSON, as white space. The older jar then reads the field under its old name, and writes only that. [One set of rules](../../decisions/values/one-set-of-rules.md) has the options. [Without the note, the read fails](rename-without-the-map-undoes-a-zero.md).

**Test.** `NothingIsDroppedTest.aZeroThatIsWrittenAfterARollbackHolds`. `GeneratedClassesTest.eachJarReadsWhatTheOtherWroteLast`.
