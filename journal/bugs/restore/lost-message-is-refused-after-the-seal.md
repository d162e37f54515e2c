# A take-over refuses a lost message only after the seal

Status: fixed.

**Found by.** A model, reading the fix of [a late refusal](take-over-before-a-gap-seals-and-then-refuses.md). It has been shown in a test, and not on real processes.

**How it showed.** The archive counts as complete, but has lost entries of one group that another has heard of. A take-over to the archive's end shuts the old cluster out and then refuses. Neither cluster serves until the restore is repeated with `--incomplete --afresh`, as the error says.

**Cause.** Only a group's state shows what it has heard, and [the trial](../../decisions/restore/trial-before-the-seal.md) of a restore to the end builds no state.

**Fix.** The trial reads every checkpoint and entry anyway. It now picks the groups' contacts out of them (`HeardOps`). If one has heard more than the plan holds, the trial builds every group, and the builder decides as it would after the seal.

Always building would by estimate double a restore that takes 151 s of its 300 s. Building only while an old node answers would miss the usual case, since such a node reports the loss itself.

**Cost.** The trial unpacks what it reads, on all cores. That has not been measured at full size.

**Test.** `FolderRestoreTest.aTakeOverThatIsRefusedForALostMessageSealsNothing`.
