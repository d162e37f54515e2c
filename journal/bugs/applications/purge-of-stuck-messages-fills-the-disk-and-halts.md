# Purging the senders of stuck messages filled the disk

Status: fixed.

**Found by.** A model that tested from outside.

**How it showed.** 3,700 stuck messages of 240 KB had filled a disk up to its reserve. Twenty purges took the free space to 0, and the node halted.

**Cause.** To mark a message as an orphan, a purge writes its whole row again. That was paced as outcomes are, so the copies took the reserve that the compaction of the old rows needs.

**Fix.** Marks wait while commands have no room. The purge's own row stands for them meanwhile, so no orphan's handler runs. The marks of calls still use the outcomes' room: in one such run the disk fell to 31 MiB, and recovered.

**Test.** `OrphansTest.aPurgeCopiesNoMessageIntoTheDisksReserveAndItsHandlerStillNeverRuns`.
