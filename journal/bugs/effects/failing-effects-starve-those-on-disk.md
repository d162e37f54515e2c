# Effects on disk were never tried again while others kept failing

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** 899 effects that the provider would have taken got no call, while those in memory got 57,743.

**Cause.** Stored retries were read only below half a window, and retries were spilled only above a whole one. Between the two, the same
effects went round for ever.

**Fix.** While stored retries are overdue, one that comes due in memory joins the queue on disk. One that was read back is not spilled again
before its call, which starved the end of each read in the same way.

**Cost.** Among very many failing effects, each waits its turn.

**Test.** `BehindABacklogTest.effectsOnDiskGetTheirTurnWhileThoseInMemoryKeepFailing`.
