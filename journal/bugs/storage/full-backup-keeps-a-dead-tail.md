# A backup with no room never caught up

Status: fixed.

**Found by.** The simulator, in 15,000 new seeds.

**How it showed.** Seeds 7005145 and 7007747 ended with a backup that answered every round and took no entry.

**Cause.** It held uncommitted entries of an earlier view, which no checkpoint can free. For lack of room it neither reported its
gap nor took the entries that would confirm or replace them.

**Fix.** A backup with such entries still reports the gap. It takes the entries that confirm them, and the first that replaces
one.

**Cost.** Such a backup may write one entry beyond its room.

**Test.** `NormalOperationTest.aBackupWithNoRoomStillGivesUpAnEarlierViewsEntriesAndTakesNoOthers`.
