# The findings omit calls of an archive's second branch

Status: open.

**Found by** a model, by reading, as what [an earlier fix](findings-join-two-branches.md) left. A test confirmed it. It has not been shown on real processes.

**Recipe.** It takes an archive that was written below feature level 12.

1. Note a time. Emit a call, let it close, and let the archive take those entries.
2. Put every disk back to before that call, so that the fork is missed.
3. Emit another call, which gets the same effect ID. Let a checkpoint be archived while it is open, and then let it act.
4. Restore to the noted time, so that this checkpoint bridges a gap.

**How it showed.** The findings listed only the first call, so nobody would refund the second.

**Cause.** `RestoreLedger.endOtherBranch` tells two branches apart only by an ID that a checkpoint has open while the ledger still follows it, and only if their command IDs differ. It misses a call whose ID the first branch had closed, and one that no checkpoint holds.

**Proposed fix.** Have the restore warn that the archive has two branches and that its findings may lack calls. Listing them needs the ledger to remember closed IDs. Neither has been tried.

**Test.** `RepeatedRestoresTest.soAreTheyIfTheFirstHadClosed`. It is expected to fail.
