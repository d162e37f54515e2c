# A node that had been given up and removed stopped the cluster

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** It booted on its old disk and proved a lost commit, and did so again after each `recover keep`.

**Cause.** Nodes admitted callers that the map lacks. Nobody could answer such a caller, so it never stopped.

**Fix.** A caller that is not in the map is refused, and its connections are closed when it leaves the map. A stopped replica also tells a
non-member that shows its commits, so that one which is still in the map stops too, and `recover keep` reaches it.

**Cost.** A node that has just been added is refused for up to a second, until its peer has the new map.

**Test.** `PeerNetworkTest.aNodeThatTheMapHasForgottenIsCutOff`; `RestoreTest.aStoppedReplicaTellsANonMemberThatShowsItsCommits`.
