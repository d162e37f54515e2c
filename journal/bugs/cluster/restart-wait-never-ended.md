# The restart wait never ended beside silent members

Status: fixed.

Fixed.

**Found by** a model, in a random seed of the simulator.

**How it showed.** Three members of five had restarted, and the other two then fell silent for good. The group should have gone on after `restart-wait`, which was 28 s. After 90 s it still had no primary. Nothing was lost.

**Cause.** A replica whose primary is silent [counts as cut off](../replication/half-cut-member-vouches.md), and its wait began anew. While a group waits, its views time out every 12 s, and pass over each silent member for a few milliseconds.
So the wait began anew at least once in each round of views, which is shorter than the default wait.

**Fix.** A replica that was already cut off begins its wait anew only for a spell of 0.7 s or more. What it may vouch for has not changed.

**Test.** `RestartWaitTest.theWaitEndsThoughViewsKeepPassingOverSilentMembers`.
