# A restore that jumped twice made every open effect unknown

Status: obsolete since [Deleting `semel recover`, and copies that never go on by themselves](../../decisions/restore/deleting-recover.md).

**Found by** seeds 500864 and 501442, once `RestoredCluster` went by what the copies show.

**How it showed.** Fenced effects that every copy knew to be committed became unknown. Nothing was lost or repeated.

**Cause.** A round of `recover copies` that overlaps a group's jump makes it jump again, and so does a copy that ends in a reconfiguration. The second primary
went by the common entry that it had been told before the first jump. Its store had passed that entry, so it could not tell which effects came later.

**Fix.** A common entry counts only until its restore has jumped, and an earlier restore's entry in the log counts as common.

**Cost.** None.

**Test.** `CommonEntryTest.aRoundThatOverlapsTheJumpDoubtsNothingAgain` and `norDoesTheJumpThatWaitsForTheCopysLastReconfiguration` in `vsr`.
