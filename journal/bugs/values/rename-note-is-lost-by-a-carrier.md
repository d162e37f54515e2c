# A class that knows neither name drops a rename's note

Status: open.

**Found by** a model, testing from outside.

After a rollback, the older jar rewrote a record as a class that carries the renamed field in its map. The limit then read as null, and a confirmed 0 was 500 again after the next deployment.

**Cause.** A writer notes only its own aliases. While [the note](rollback-and-rename-undo-a-zero.md) was a field, the map carried it. It became white space because that field showed to readers, and this case was wrongly dropped from the test then.

**Not yet tried.** `WriteSet` could pass the notes of a record that a run has read on to its `put` of that name.

**Test.** `NothingIsDroppedTest.soDoesOneAfterARewriteByAClassThatKnowsNeitherName`. It is expected to fail.
