# One bad segment barred every restore

Status: fixed.

**Found by** a model that tested from outside.

**How it showed.** The cluster was lost, and the last segment of one stream was cut short. No time could be restored, even with `--incomplete`, and even once the object was deleted.

**Cause.** Every restore reads each stream's end, and compares it with the manifest. Only live nodes could fill a hole.

**Fix.** With `--incomplete`, a missing or damaged segment reads as the filler that a node would have stored. The rules for gaps and lost ends then apply, so a hole in the state is still refused, with a time that works. A bad checkpoint object, which barred every time too, reads as its predecessor.

A second model then found that `semel backup status` went on exiting with 1 for the replaced history. It still shows that fault, but no longer counts it (`RestoreCommandTest.theArchivesChecksFollowTheLineOfHistories`).

It also found that a take-over [names no time for a hole](bad-middle-segment-names-no-time.md).

**Tests.** `BadSegmentsTest`, `FolderRestoreTest.anIncompleteRestoreGoesOnFromTheCheckpointBeforeADamagedOne`.
