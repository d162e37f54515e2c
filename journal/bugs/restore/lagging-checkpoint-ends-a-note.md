# A lagging backup's checkpoint hid a damaged segment's loss

Status: fixed.

**Found by** a model that read [the fix which caused it](bad-segment-stops-live-calls.md). A simulated cluster then showed it.

**How it showed.** A damaged last segment held ops 24 to 82, and was deleted. The primary could not reach the archive, and a backup that was catching up over a slow link uploaded a checkpoint at op 32. The archive then counted as complete, so a restore would not have doubted the calls of the other 50 entries.

**Cause.** Nobody can read how far such a segment went, so its note names only the first op that the archive lacks. That guessed that whatever passes this op is up to date. A primary's entries are, since it offers all that it has committed, in pieces as large as the lost one.

**Fix.** A routine checkpoint is not uploaded if it would be the first thing to pass a note. The primary's entries do that, or the checkpoint with which it bridges a gap.

**Cost.** While a note stands and the primary cannot upload, the group's backups add no checkpoint beyond it.

**Test.** `ArchiveWitnessScriptsTest.aLaggingBackupsCheckpointDoesNotEndTheNoteOfADamagedSegment`.
