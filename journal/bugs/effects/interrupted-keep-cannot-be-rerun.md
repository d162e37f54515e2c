# An interrupted `recover keep` could not be run again

Status: obsolete since [Deleting `semel recover`, and copies that never go on by themselves](../../decisions/restore/deleting-recover.md).

**Found by** a model, testing from outside.

**How it showed.** `recover keep 2` was killed after it had told one node. The rerun said that node 2 held no replica, and offered nodes of both histories.

**Cause.** Of equal logs the lowest node's was kept, so the named node could be the first to delete its replica.

**Fix.** The named node wins a tie, and is then told last of all. If another node has a longer log of its history, the named node is told last of those that delete theirs.

**Cost.** None. In that second case a rerun may still be refused, but it then offers only the node that holds the named history.

**Test.** `RestoreTest.theNamedNodeKeepsItsLogIfNoneIsLonger`. The second case was run on five real nodes, killed after the first, third, fourth and last was told. Each kept the named history.
