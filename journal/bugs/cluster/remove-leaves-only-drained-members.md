# A removal that left only drained members never ended

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** `semel nodes remove` was accepted, and stayed at "1 primaries to hand over".

**Cause.** Only `drain` checked that each group keeps a member that may lead, and every command waited until no drained node led.

**Fix.** Every change by an operator is refused if it takes a group's last such member. Healing may do so, since a missing replica is worse than a drained primary. So the wait passes over such groups, and they do not block later changes.

**Test.** `HealingPlanTest.anOperatorMayNotTakeAGroupsLastLeaderButHealingMayAndOthersCanStillBeDrained`.
