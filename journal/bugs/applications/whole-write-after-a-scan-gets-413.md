# A whole write after a scan got 413

Status: fixed.

**Found by** a model, testing from outside, and another, reading the code.

**How it showed.** A run read over 32 MiB of records through a smaller class, and chose one. It got 413 when it wrote that through its full class, or deleted it and put another value.

**Cause.** [The limit on what a run holds](command-holds-all-that-it-reads.md) refused every write to such a record, although those two can drop no unknown field.

**Fix.** It refuses only a value that has a class which the record was partly read as. A delete ends that.

**Cost.** If the smaller class and the full one share the class of a part, the run must still `delete` the record before the `put`.

**Test.** `HeldReadsTest.aRecordThatIsDeletedFirstIsReplacedWhole`, and the three tests after it.
