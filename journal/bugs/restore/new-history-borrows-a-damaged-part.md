# A new history borrowed the damaged part that its restore had avoided

Status: fixed.

**Found by.** A model that did not write the code, by reading and then on real processes. No release had it.

**How it showed.** A part of the latest checkpoint was damaged, so the take-over was refused. The manual's cure, `--at` an earlier time, worked. The new cluster called its archive complete and made calls, but could not be restored until its next regular checkpoint, up to half an hour later.

**Cause.** Files follow from the log, so the restore built the same file again. Its first checkpoint then borrowed from the old history's latest, and checked only that the part was there.

**Fix.** A restore to an earlier time borrows nothing. One to the end into empty folders has read all that it borrows.

**Since.** [One rule](standby-borrows-a-damaged-part.md) covers this and the standby: a history borrows only what its restore has read.

**Test.** `FollowerTest.aRestoreLendsOnlyThePartsThatItHasRead`.
