# A node of an earlier release was added, and could take no replica

Status: fixed.

**Found by** a model that tested from outside, by reading.

**How it showed.** `semel nodes add` and `replace` accepted a node below the groups' feature level. No primary takes such a learner, so the command waited, and gave no reason.

**Cause.** `ClusterStatus.checkSafe` did not compare levels, and a blank node named none.

**Fix.** A blank node names its level in its liveness report. One that names none is at level 9 or below. A new node is refused if it is below all members of a group that it would join, and [they all answer](old-successor-is-refused-though-it-fits.md).
Nodes that are in the map already are not judged, so that a dead node can be removed during an upgrade; see [healing](healing-picks-a-node-of-an-earlier-release.md).

**Test.** `ClusterStatusTest.aNodeOfAnEarlierReleaseIsNotAddedToGroupsThatHaveLeftItBehind`.
