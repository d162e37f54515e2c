# A backup from 8faf95b sent its effects before it could doubt them

Status: obsolete since [Deleting `semel recover`, and copies that never go on by themselves](../../decisions/restore/deleting-recover.md).

**Found by** a model, testing from outside.

**How it showed.** An older backup was restored, and a client's retry shipped there. A later backup was then restored without one node, and shipped the same order again.

**Cause.** [Open effects become uncertain](later-backup-sends-a-follow-on-again.md) when the sequences jump. A jump needs feature level 3, which a group cannot reach while a member is absent, and the take-over did not wait for it.

**Fix.** While a restore is pending and the receiver shows another restore, the take-over asks and sends nothing.

**Cost.** Those effects wait until every member is up and upgraded, as commands that lead to that destination already did. They are then unknown.

**Test.** `UncertainEffectsTest.norDoesACopyOfTheSecondLevelBeforeItCanJump`.
