# A member that was to leave never rejoined with an empty disk

Status: fixed.

**Found by** a model that tested from outside.

**How it showed.** Node 4 was to replace node 3 of three, and died. Node 3 came back with an empty disk and stayed out, yet gave 200 at `/readyz`. A stop of node 2 then ended the service.

**Cause.** The planner took back only members that the map assigns. Readiness also looked only at assigned groups, though a node stays a member until its successor has caught up.

**Fix.** Any member with a new disk rejoins, unless a successor can take its place. A node is ready only if it has caught up in every group that counts it as a member.
An empty node cannot know those groups, so one that does not hold them all asks the peers that send it heartbeats. It stops asking once they have all answered and none counts on a missing replica.

**What failed.** At first a rejoining that was under way went on when the successor appeared, which made two copies where one would do.
Calling every leaving node unready was rejected: it misses a node that stays and gives up only some groups.

**Tests.** `ZoneScriptsTest.aLeaverWithAnEmptyDiskRejoinsWhileItsSuccessorIsDown`, `HostScriptsTest.aLeaverWithAnEmptyDiskYieldsItsSnapshotToItsSuccessor` and `ClusterStatusTest.aMemberThatIsToLeaveIsNotReadyWithoutItsReplica`.
