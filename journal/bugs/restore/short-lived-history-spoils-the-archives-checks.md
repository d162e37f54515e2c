# A short-lived history made the archive's checks fail for good

Status: fixed.

**Found by.** A model, testing from outside, on real processes.

**How it showed.** A restored cluster was lost before its first checkpoint, and restored again. `backup status` and `backup verify` went on exiting with 1, though nothing was missing. Status also exited with 0 while a new history had written nothing, and knew nothing of evidence against an earlier history.

**Cause.** `ArchiveSummary` and `Verification` judged each history alone, by rules of their own. A restore takes such a group from where it came from.

**Fix.** `backup status` drafts the plan of a restore to each history's end, and prints its verdict (`PlanDraft.verdictOn`). It lists a history that has only a plan, and exits with 3 for it. `verify` passes over a group that a sealed, restored history never uploaded. A checkpoint that a manifest once listed is still demanded.

**Test.** `RestoreCommandTest.theArchivesChecksFollowTheLineOfHistories`.
