# After a purge, a repeated event was called taken

Status: fixed.

**Found by.** A model, testing real processes from outside.

**How it showed.** Each new delivery of an event whose key had been purged was answered and counted as `taken`, though nothing ran.

**Cause.** It was answered as a query is, without the mark of a repeat.

**Fix.** It has that mark, and is counted as a repeat.

**Test.** `AnswerKindsTest.aPurgedEventIsCalledARepeat`.
