# A node that was left out of a second restore undid it

Partly open.

**Found by.** A model, testing from outside.

**How it showed.** A cluster was restored, replaced a disk, and minutes later was restored again without node 5. When node 5 returned, ten confirmed
commands vanished, and `semel status` exited with 0.

**Cause.** A restore's epoch comes from the time in steps of 17 minutes, so both restores landed in one epoch, and the first history had gone on to the next.
The serving members took that for their own future. Node 5 had forgotten its entries, and knew only bounds on their views, which the second restore's view fitted.

**Fix.** A log remembers the entries on both sides of the end of a restore's epoch, and bounds the views of forgotten entries from above by all that it remembers.
That case now stops the group, and `recover keep` keeps the named side.

**Still open.** A node that came by snapshot remembers none of this. A second restore that lands in a later epoch of the first history is missed if its log
passes that epoch's start. `recover copies` orders copies by epoch, so it may pass over a second restore's for the first's.

**Tried and failed.** Finer epochs would take views past 2^53. Treating a large step between views as proof is unsound, since the members of one restore may be told
different times. A full fix needs the restore's view in checkpoints and snapshots, which has not been built.

**Cost.** Each restore takes two more of the 16 remembered places.

**Test.** `RestoreTest.aSecondRestoreInTheSameEpoch…` in `vsr`. `aSecondRestoreInTheNextEpoch…` is expected to fail.
