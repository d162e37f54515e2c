# A restore ignored what a follower had noted

Status: fixed.

**Found by** an outside check by a model, on real nodes.

**How it showed.** The archive had lost its newest segments, but not the follower's note of them. `backup status` and a take-over into an empty folder called it complete, and a retry booked a second courier.

**Cause.** Only the standby's folder was compared with the plan.

**Fix.** Every draft of a plan reads the notes before the streams, and gives them the folder's test. `backup status` drafts one too.

**Test.** `FollowerTest.aNoteBeyondTheArchivesEndStopsARestoreIntoAnEmptyFolder`.
