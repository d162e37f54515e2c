# A drill called a sound archive damaged

Status: fixed.

**Found by.** A model, testing from outside, on real processes.

**How it showed.** Beside a cluster that sent messages, 6 of 13 drills failed with "the archive has lost entries of group 7".

**Cause.** The ends of live streams are read one after another. So one group can have heard more of another than the plan holds, and that was taken for a loss.

**Fix.** Unless the history is sealed, the other group's end is read again, and a loss is reported only if it has not moved. The drill says that those groups end a moment early. Cutting every drill at one time would also fit, but would drop commands and list findings, so that it no longer tried what a take-over does.

**Test.** `FolderRestoreTest.aDrillReportsALossOnlyIfTheArchiveStillLacksWhatAGroupHasHeard`.
