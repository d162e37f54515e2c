# A group that had been quiet repeated a message's call

Status: fixed.

**Found by.** A model, testing from outside, on real processes.

**How it showed.** After `--at`, an outcome handler ran again, and sent its message to another depot than before. That depot's group booked the courier a second time, and nothing waited for an operator.

**Cause.** Each group decided by itself whether its restore was exact. One that had logged nothing after the cut stored no doubt, and so ignored that the message might have a twin.

**Fix.** The plan decides it for all groups: `RestorePlan.allExact`. A later history now counts for a group of which it has archived no checkpoint, too.

**Test.** `RepeatedRestoresTest.aGroupThatLoggedNothingAfterTheCutHasDoubtsAllTheSame`, and `RestorePlanTest.noGroupIsExactUnlessAllAre`.
