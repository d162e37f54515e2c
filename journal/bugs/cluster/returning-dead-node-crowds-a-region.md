# A dead node that returned put majorities into one region

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** An operator gave a cluster regions while one node was dead. After its return four groups of six had three members in one region, `semel status` exited with 0, and they stopped when that region was lost.

**Cause.** One living node with no region turns the rule for regions off. Operators' changes and burials were compared with the map before, each by its own code, and a return was not.

**Fix.** `MapChanges.checkAsSafe` judges all three, and the node [comes back in the zone that it reports](returning-dead-node-halts-the-cluster.md). A map that is crowded already still opens, and `semel nodes add` mends it.

**Test.** `HealingPlanTest.aNodeThatMissedTheGivingOfRegionsCrowdsNone`.
