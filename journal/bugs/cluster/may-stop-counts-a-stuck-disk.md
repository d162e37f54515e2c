# `may-stop` counted a member whose disk had stopped

Status: fixed.

**Found by.** A model that tried the command on three real nodes, one of whose syncs hung. Fixed.

**How it showed.** After 12 s of that, `semel nodes may-stop --zone a` exited with 0. Once that zone had stopped, no group served.

**Cause.** A member counts as caught up while it answers and lacks only a few bytes of the log. In a quiet group that stays true of one that stores nothing. Readiness was asked only of the next primary.

**Fix.** A member that cannot lead, and has a slow disk or is short of room, is no part of the majority that stays. Disks that are all equally slow still pass, since such nodes can lead.
Asking every member to be ready was the other choice. It would also have waited for nodes that are only cold, or cannot reach a destination, and those vote as well as any.

**Test.** `ClusterStatusTest.aMemberThatCanStoreNothingIsNoPartOfTheMajorityThatStays`.
