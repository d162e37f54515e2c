# A restored log issued a sequence that the lost log had given up

Status: fixed.

**Found by.** A model, reading the code.

**How it showed.** In a test, the first effect after a restore got `closed`, and halted its destination.

**Cause.** Closing a sequence does not raise a receiver's highest, and a restored log skipped only to that.

**Fix.** Sequences [jump by time](../restore/recover-keep-takes-anothers-outcome.md).

**Cost.** None beyond that.

**Test.** `RestoreTest.aSequenceThatTheLostLogGaveUpHaltsNothing`.
