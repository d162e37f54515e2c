# A backup from the middle of a restore shared that restore's timeline

Status: obsolete since [Deleting `semel recover`, and copies that never go on by themselves](../../decisions/restore/deleting-recover.md).

**Found by** a model, reading the code.

**How it showed.** In a scripted test. The copies ended in a restore's jump, and were restored within the same 17 minutes. The second restore started no
[timeline](left-out-node-undoes-a-second-restore.md), so a node that it left out could have undone it.

**Cause.** Both restores chose the same epoch. The copy's jump committed first, and the second restore then counted as made.

**Fix.** A copy's status names an epoch above the one that its log leads to, and the command has every member jump at least there. Later rounds take it from the replicas that were told.

**Cost.** One field in a node's status, and one in the decision.

**Test.** `RestoreTest.copiesFromTheMiddleOfAJumpStartATimelineOfTheirOwn` in `vsr`.
