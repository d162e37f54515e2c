# A copy of a receiver's journal opened as a new, empty store

Status: fixed.

**Found by** a model, testing the fix for a copy that a compaction overtakes from outside.

**How it showed.** A backup copied the empty file with which a compaction had begun. The compaction then ended and deleted the older file, before the backup reached it. The copy
opened with no complaint, and with none of its 1,118 effects.

**Cause.** A journal with no records passed for a new one, whatever the numbers of its files.

**Fix.** A journal that lacks its first file and has no records refuses to open. It costs nothing.

**Test.** `FileJournalTest.soIsOneThatHasOnlyTheEmptyFileOfACompaction`.
