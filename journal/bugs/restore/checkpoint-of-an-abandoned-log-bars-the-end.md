# A checkpoint of an abandoned log bars a restore to the archive's end

Status: fixed.

**Found by** seed 6040977, once [the restore no longer joined two branches](restore-joins-two-branches.md).

**How it shows.** Every disk is put back to a point beyond the end of a group's stream, but before its latest checkpoint. The group is not reported as `forked`, and archives its new entries. Until its next checkpoint is uploaded, a restore to the end is refused, since the archive "lacks" the entry after the old checkpoint. The refusal names an earlier time for `--at`, which drops the later commands. `semel backup verify` [reports it](verify-passes-a-branch-that-restore-refuses.md), and the status does not.

**Cause.** `GroupArchiver.forksAt` compares the log with the archive at one op only, and in the seed that was evidently not the checkpoint's. A model that showed it on real processes read the reason: `StreamUploader.open` learns only the streams' marks, and `KnownArchive.learn` drops the checkpoint once the new log has passed its op. A restore to the end starts only from the latest checkpoint.

**Fix.** [One history holds one log](../../decisions/restore/one-history-one-log.md): each view compares the latest checkpoint too. The group forks and uploads nothing, so the archive's end stays that checkpoint. An archive that an earlier release left with two branches is still refused, until its next checkpoint.

**Tests.** `ForkScriptsTest.aCheckpointAloneShowsAFork`, and `ForkedArchiveTest` for such an old archive.
