# `nodes may-stop` ignored broken links

Status: fixed.

**Found by** a model.

**How it showed.** It allowed two members to stop although one of the other three heard only those two. The group would have had no majority.

**Cause.** It went by the primary's list of healthy members, which says nothing of the links between backups.

**Fix.** Some member that stays and can lead must hear, and be heard by, enough of the others for a majority. Each node's status already says when it last heard each peer.

**Rejected.** Refusing at any broken link. Backups need none to each other, so that would hold up safe restarts.

**Cost.** None. A link that broke in the last 1.5 s is not yet seen.

**Test.** `ClusterStatusTest.theNodesThatStayNeedOneThatReachesAMajorityInBothDirections`.
