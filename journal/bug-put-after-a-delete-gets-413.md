# A put after a delete got 413

**Found by** a model, reading the code.

**How it showed.** A run read over 32 MiB of records through a smaller class, deleted one, and put a value under its name. It got 413, although such a `put` replaces the whole record.

**Cause.** [The limit on what a run holds](bug-command-holds-all-that-it-reads.md) went on guarding the unknown fields of a deleted record.

**Fix.** A delete ends that.

**Cost.** None.

**Test.** `HeldReadsTest.aRecordThatIsDeletedFirstIsReplacedWhole`.
