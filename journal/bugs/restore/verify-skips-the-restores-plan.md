# `backup verify` called an archive sound that could not be restored

Status: fixed.

**Found by.** A model, testing from outside, on real processes.

**How it showed.** One bad bit in `restores/OLD/successor` made every restore fail, while `verify` exited with 0. By the code, a missing plan let `--history OLD` run without the later history's ledger, and without shutting it out.

**Cause.** `verify` read only checkpoints, segments and jars.

**Fix.** It also reads every take-over's plan, each group's first metadata, and the notes of shortfalls. A history that has first metadata, and that no plan names, shows that a plan is missing. `verify` reports that, and a restore from a line that ends in a seal is then refused.

**Test.** `RestoreCommandTest.theArchivesChecksFollowTheLineOfHistories`.
