# A restore that e92b62ad began could end in an entry that it cannot read

Status: obsolete since [Deleting `semel recover`, and copies that never go on by themselves](../../decisions/restore/deleting-recover.md).

**Found by** a model, reading the code.

**How it showed.** In a scripted test. `recover copies` was interrupted, and an upgraded node finished the restore. Its jump named a timeline, which members that still run e92b62ad cannot read.

**Cause.** Every jump started a timeline, even one whose decision had no time.

**Fix.** Such a jump keeps the timeline, as it did in that release.

**Cost.** None.

**Test.** `RestoreTest.aRestoreThatAnEarlierReleaseBeganEndsInMembersThatItCanRead` in `vsr`.
