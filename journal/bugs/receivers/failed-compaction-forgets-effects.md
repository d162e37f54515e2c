# A receiver's compaction that ran out of memory forgot effects

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** A service with a heap of 192 MB held 72 MB of open outcomes. Its journal's compaction threw `OutOfMemoryError`, and then ended as if it were whole.
After the next restart about 100 of 1,200 couriers were booked twice, with no alarm. Build e92b62ad does the same.

**Cause.** A source left the compaction's queue before it had been restated. All of it went into one batch, whose buffer doubled as it grew.
An append that threw at any other time left a change in memory that a later answer reported as durable.

**Fix.** `Compaction` restates 1 MiB for each sync, and keeps a source until its last effect is written. Whatever is thrown while a change is stored makes the receiver refuse every later call, and is passed to the new `Journal.fail`.

**Cost.** A compaction takes a sync for each MiB. A service that runs out of memory while it stores a change answers 503 until it is restarted.

**Tried and failed.** The first fix restated a source up to its newest effect. It then [never ended under load](busy-receivers-compaction-never-ends.md).

**Test.** `CompactionTest`; `FileJournalTest.aSourceThatTakesHalfOfTheHeapIsCompacted` and `norAfterTheReceiverHasFailedTheJournal`; `ReceiverTest.aCompactionThatThrewForgetsNothing`, `anEffectThatCannotBeAppendedFailsTheJournal` and the next.
