# A take-over refuses a lost message only after the seal

Status: open.

**Found by.** A model, reading the fix of [a late refusal](take-over-before-a-gap-seals-and-then-refuses.md). It has been shown in a test, and not on real processes.

**How it showed.** The archive counts as complete, but has lost entries of one group that another has heard of. A take-over to the archive's end shuts the old cluster out and then refuses. Neither cluster serves until the restore is repeated with `--incomplete --afresh`, as the error says.

**Cause.** Only a group's state shows what it has heard, and [the trial](../../decisions/restore/trial-before-the-seal.md) of a restore to the end builds no state.

**Why it is open.** Building every group in that trial is a small change. But by estimate it doubles the building after every disaster, where the measured restore takes 151 s of the 300 s that it may. Building only while an old node still answers would spare those restores, and has not been tried.

**Test.** `FolderRestoreTest.aTakeOverThatIsRefusedForALostMessageSealsNothing` is expected to fail.
