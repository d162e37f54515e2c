# A restore trusted an entry that most copies held, and that could still be dropped

Status: obsolete since [Deleting `semel recover`, and copies that never go on by themselves](../../decisions/restore/deleting-recover.md).

**Found by** a model, reading the code.

**How it showed.** In a scripted test. Two replicas held an entry, and a third fetched it in a view change, just before the backup. A later view could still drop
the entry and run its command again. The restore took it for common, so it would have sent its effects a second time.

**Cause.** A majority commits an entry only if each member held it in the entry's own view. `recover copies` counted every holder.

**Fix.** A replica's status says whether it has left the view of its last entry, and such a copy does not count.

**Cost.** If the nodes went down in a view change, the effects of the last entry may be unknown after a restore. The manual already said so.

**Test.** `CommonEntryTest.anEntryThatAViewChangeGaveToTheThirdCopyIsNotCommon` in `vsr`.
