# A leaver with an empty disk was ready while it copied

Status: fixed.

**Found by** a model that tested from outside.

**How it showed.** A node that was being replaced came back empty while its successor was down. `/readyz` gave 503 until its copies began, and then 200. A rolling restart stopped another node, and commands got 503 until the copy ended.

**Cause.** [Such a node asks its peers](leaver-with-an-empty-disk-stays-out.md) only while it lacks a replica. One whose first snapshot was on its way counted as held, though it knew no members and so could not tell that it was one.

**Fix.** A replica counts as held only once it knows its members.

**Test.** `ClusterStatusTest.aMemberThatIsToLeaveIsNotReadyWithoutItsReplica`.
