# A retry's timer booked twice after a second restore

Status: fixed.

**Found by.** A model, testing from outside, on real processes.

**How it showed.** A lost order had set a timer, which had booked a courier. Its retry came between a refused restore and one with `--incomplete`. The retry's timer was due after the final release, and booked again.

**Cause.** A timer counted as a twin only if it was due before the release. But a retry sets its timer later than the lost command did.

**Fix.** A doubt is dated from [the parting](restoring-again-with-incomplete-repeats-retries.md), and stores for how long the restored log had gone on after it. A restored timer's twin may have been due that much earlier.

**Test.** `RepeatedRestoresTest.restoringAgainAsIncompleteDoubtsARetrysTimer`.
