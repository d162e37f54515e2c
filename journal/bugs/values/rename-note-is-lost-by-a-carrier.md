# A class that knows neither name dropped a rename's note

Status: fixed.

**Found by** a model, testing from outside.

After a rollback, the older jar rewrote a record as a class that carries the renamed field in its map. The limit then read as null, and a confirmed 0 was 500 again after the next deployment.

**Cause.** A writer notes only its own aliases. While [the note](rollback-and-rename-undo-a-zero.md) was a field, the map carried it. It became white space because that field showed to readers, and this case was wrongly dropped from the test then.

**Fix.** A run passes the notes of a record that it has read on to its `put` of that name, except those by which it read a field under its former name. A plain class gets none. Where a note is still lost, as in a copy to another name, [a zero fails the read](rename-without-the-map-undoes-a-zero.md).

**Test.** `GeneratedClassesTest.soItDoesAfterARewriteByAClassThatKnowsNoField`.
