# During an upgrade, a repair can wait for a node of the earlier release

Status: open.

**Found by** a model that tested from outside, by reading.

**How it shows.** In a cluster of more than five, a group whose members are all upgraded raises its level. If one of them dies, healing or `semel nodes remove` may give its replica to a node that is not upgraded yet. The group serves with one member fewer until that node is upgraded. Likewise `semel nodes replace` accepts a successor of the earlier release for a dead member, and then waits until it is upgraded.

**Cause.** Placement knows no levels. A liveness report has only the lowest level among a node and its peers, and no report has a group's level.

**Options that were rejected.** Keeping replicas off every node below the highest level puts all of a dead node's data on the first upgraded node. Waiting for the upgrade's end also stops the repairs that can be made. A fix needs each group's level in the reports, and a placement that excludes nodes by group.

**Test.** `HealingPlanTest.aNodeOfAnEarlierReleaseGetsNoReplicaOfGroupsThatHaveLeftItBehind`, expected to fail.
