# A node that was left out of a second restore undid it

Status: obsolete since [Deleting `semel recover`, and copies that never go on by themselves](../../decisions/restore/deleting-recover.md).

**Found by.** A model, testing from outside.

**How it showed.** A cluster was restored, replaced a disk, and minutes later was restored again without node 5. When node 5 returned, ten confirmed
commands vanished, and `semel status` exited with 0. `recover copies` likewise passed over a copy from after the second restore for one from before it.
A member that had left between the two, and missed the second, never rejoined.

**Cause.** A restore's epoch comes from the time in steps of 17 minutes, so the first history had reached a higher epoch than the second restore's.
Everything that compared logs took the higher epoch for the future of the lower.

**Fix.** An epoch's members name its `LogTimeline`: the time of the latest restore, and the epoch that it ended. So checkpoints, snapshots and recovery responses
carry it, and commit points and log outlines do too. A log of an earlier timeline that is past that epoch was given up. Meeting one stops the group,
its snapshot is refused, and a disk that left the group in it forgets that. `semel recover` orders logs by timeline first.

**Tried and failed.** Finer epochs would take views past 2^53. No restore can choose an epoch above all that were reached, since only an absent node may know them.
Remembering the views at the end of a restore's epoch helped neither a node that came by snapshot nor a restore into a later epoch, and is removed.

**Cost.** About 8 bytes in each checkpoint after a restore, which no earlier release can read.

**Test.** `SecondRestoreScriptsTest` in the simulator, and `RestoreTest.aSecondRestore…` in `vsr`.
