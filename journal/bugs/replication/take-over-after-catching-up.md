# A node that had just caught up died when it was handed groups

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** A node caught up on large effects that compress well, and was given groups before its next checkpoint. It ran out of heap.

**Cause.** Each group could unpack 128 MiB of its log, whatever the heap and however many groups came at once.

**Fix.** `RecoveredState` reserves what it unpacks in the node's budget. A log may always take a 64th of that, and an eighth if so much is free. Otherwise the
new primary waits for a checkpoint. The permanent rows that it inherits stay counted until it drops them.

**Cost.** With a small heap or spent memory, such a take-over waits for the next checkpoint, which is due within 4 s, and [may take long](../storage/take-over-waits-for-a-long-checkpoint.md).

**Test.** `LargeRowsTest.aTakeOverWhoseLogUnpacksToMoreThanIsFreeWaitsForACheckpoint`.
