# Two checks forbade a new primary's doubt of the archive

Status: fixed.

**Found by** the seeds 6004551, 6008797 and 6012750 at 79ad4966.

**How it showed.** Just after a fail-over, the archive called itself incomplete. In the first seed the deposed primary then sent a call that the archive had, and `ArchivedFirst` failed. In the others a take-over came at that moment, and `RestoreRun` failed since no fault had harmed the archive.

**Cause.** A new primary that no longer has the entries after the archive's end [must doubt it](../restore/young-history-counts-as-incomplete.md) until a checkpoint arrives. The checks did not allow for that.

**Fix.** `ArchivedFirst` still demands that the archive has what leaves. It lets the archive be incomplete only if a later view than the sender's has committed an entry, and the archive has none of that view. `RestoreRun` excuses the verdict only if the storage lacks an entry from before a group's latest view, and has nothing beyond a member's checkpoint.

**Test.** `ArchivedFirstTest`, `RestoreScriptsTest.anArchiveThatANewPrimaryCannotJoinMayCountAsIncomplete`, and the seeds in `SimulationTest.seedsThatOnceFailedAreClean`.

**Checked by** a model that had not written it. Both excuses rest on the logs and the storage, and neither allows an unarchived call or a double action. But `RestoreRun` had matched the manual of 79ad4966, which names no such cause of an incomplete archive, and the reason that the restore prints for it is untrue.
