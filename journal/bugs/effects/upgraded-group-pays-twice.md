# Halfway through an upgrade, an upgraded group paid twice

Status: fixed.

**Found by** a model that tried to break [the new choice of a claim's form](../../decisions/effects/doubt-belongs-to-the-action.md). With ten nodes and no fault, halfway through an upgrade from e93facdb, 8 of 10 calls that used a key again after its lifetime were charged again.

**Cause.** The form followed the lowest level of any node that was heard. Asking an old group's nodes to speak therefore sent the old form to upgraded groups too, and its answer has no expiry. 66d08ff9 had the same flaw once a primary shared any group with an old node.

**Fix.** The form follows the levels of the key's own group. A key whose group still has a node of level 7 gets that release's protection and no more.

**Test.** `SharedKeyUpgradeTest.anOldNodeOfAnotherGroupLetsNoLateTwinActAgain`.
