# Purging the senders of stuck messages filled the disk

Status: fixed.

**Found by.** A model that tested from outside.

**How it showed.** 3,700 stuck messages of 240 KB had filled a disk up to its reserve. Twenty purges took the free space to 0, and the node halted.

**Cause.** To mark a message as an orphan, a purge writes its whole row again. That was paced as outcomes are, so the copies took the reserve that the compaction of the old rows needs.

**Fix.** While commands have no room, a pass skips the marks of calls and of open messages, and its purges get another pass once there is room. The purge's own row stands for the marks meanwhile, so no orphan's handler runs. [Cancelling the calls](cancelling-a-backlog-uses-the-disks-reserve.md) is another bug.

**What failed.** The first fix made the whole pass wait. The mark of a refused message blanks it, so on a full disk a purge left refusals' inputs in place. A model that tested from outside suspected that, and a unit test showed it. Exempting refusals would not have been enough, since one waiting mark held the rest of its pass and every later pass.

**Test.** `OrphansTest.aPurgeCopiesNoMessageIntoTheDisksReserveAndItsHandlerStillNeverRuns`, `aPurgeMarksNoCallInTheDisksReserveAndItsHandlerStillNeverRuns` and `purgesBlankRefusalsOnAFullDiskThoughOtherMarksMustWait`.
