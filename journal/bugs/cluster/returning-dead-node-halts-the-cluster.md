# A dead node that returned halted the others

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** An operator gave a cluster zones while one node was dead. Once that node had run again for `heal-after`, the primary of the map's group exited with 70, and then its successor did.

**Cause.** The dead node's entry kept its empty zone. Placing replicas on it threw "either every node names a zone, or none does", on a loop whose failures halt the node.

**Fix.** A node reports its zone to the healer, and comes back in that zone. It keeps the map's only if living nodes share that one and none shares its own, which shows that its cluster file is the older. Any refusal is now a reason for waiting that `semel status` shows, with the command that ends it, and the healer logs any other failure of a plan.

**Rejected.** Only refusing. The node would stay dead until an operator came, although it had been started with the right file.

**Test.** `HealingPlanTest.aNodeThatMissedTheGivingOfZonesComesBackInItsOwnOrWaitsForOne` and `noHistoryOfZonesAndDeathsMakesAPlanThrowOrCrowdAGroup`.
