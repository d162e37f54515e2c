# A leaver with an empty disk was ready if no primary answered it

Status: fixed.

**Found by** a model that read [the fix which it completes](wiped-leaver-is-ready-while-it-copies.md). Unit tests then showed it.

**How it showed.** A node that was being replaced came back empty while its group was changing its primary, or while its peers were starting. `/readyz` gave 200, and went on doing so although the group counted on its missing replica. A rolling restart could then stop the majority.

**Cause.** The node believed only a primary's list of members, and took the lack of one for proof that no group counted on it. It never asked again.

**Fix.** If a group's primary has not answered, its other replicas' lists count. The node goes on asking while any peer is starting, since such a peer lists no replicas. A node with no replica is not ready if it has asked its peers, and all are starting or too slow.

**Not chosen.** Believing every backup: one that lags would keep a node unready that has left.

**Tests.** In `ClusterStatusTest`, `norIsItWhileItsGroupHasNoPrimary` and `peersThatAreStillStartingAreAskedAgainWhetherTheyCountOnIt`.
