# A borrowed part can decay before it is replaced

Status: open.

**Found by** a model, by reading, as what [an earlier fix](standby-borrows-a-damaged-part.md) left. A test confirmed it. It has not been shown on real processes.

**Recipe.** Let a standby read a group's checkpoint. Flip a bit in one of that checkpoint's parts in the archive, and take over before the standby reads it again. Lose the new cluster while `semel backup status` still says `borrowing`, and restore its history.

**How it shows.** The new history's checkpoint fails its checksum, though its primary had the sound file. So the group cannot be restored to its end, and the restore is refused. No call is repeated.

**Cause.** A new history's first checkpoint borrows the parts that its restore has read, and checks only that they still exist.

**Proposed fix.** None that keeps a take-over quick. Reading the parts again, or holding calls until they are replaced, takes time in proportion to the data.

**Test.** `BorrowingTest.soIsOneThatHasDecayedSinceItWasRead`. It is expected to fail.
