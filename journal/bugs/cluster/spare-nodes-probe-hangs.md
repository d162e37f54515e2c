# A node with no replica failed its probe while another node was frozen

Status: fixed.

**Found by** a model that tested from outside. No release had this bug.

**How it showed.** With seven nodes and one group, one spare node was frozen. The other took 3 s at every `/readyz`, and the packaged Kubernetes probe allows 2 s.

**Cause.** Since [the fix for a leaver with an empty disk](leaver-with-an-empty-disk-stays-out.md), a node with no replica asks all others whether a group counts on it. It expects no heartbeats, so it cannot leave out those that are down, and it waited for each until the request timed out.

**Fix.** Such a node waits for 1 s, and goes by the answers that it has. One answer from the group's primary is enough to make it unready.

**Test.** `ClusterStatusTest.aNodeWithNoReplicaIsReadyThoughAnotherNeverAnswers`.
