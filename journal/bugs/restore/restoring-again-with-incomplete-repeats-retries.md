# Restoring again with `--incomplete` sent the calls of retried commands

Status: fixed.

**Found by.** A model, testing from outside, on real processes.

**How it showed.** The operator followed the checklist: restore, let clients retry, and release. The release refused, since a receiver had seen more. After the second restore, a retry's call was sent unasked, and the courier was booked twice.

**Cause.** The second restore took the refused history as its source, and doubted only what followed that history's end. The loss lay at its start.

**Fix.** The plan names a *parting*: the earliest restore that took the archive for complete, against what is known now. [All that was emitted since is in doubt](../../decisions/restore/proving-a-call-safe.md).

**Test.** `RepeatedRestoresTest.restoringAgainAsIncompleteHoldsWhatTheRetriesHaveEmitted`, and `PartingTest` for the plan.
