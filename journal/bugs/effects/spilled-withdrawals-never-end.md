# Many cancelled calls with chosen keys were never withdrawn

Status: fixed.

**Found by** the simulator's seeds 6010548 and 6019468 at 79ad4966. It has not been shown on real processes.

**How it showed.** Long after the faults had healed, cancelled effects were loaded and spilled again and again. The group wrote 30 entries a second, and none of them was withdrawn.

**Cause.** An effect that had given its key back went to the end of the queue of outcomes. If that queue was longer than memory allowed, the effect was the first to be spilled, and only memory knew of its release. Loaded again, it started over.

**Fix.** It is withdrawn as soon as its key's group has answered.

**Test.** `SharedKeyWithdrawalTest.moreCancelledCallsThanMemoryHoldsAreAllWithdrawn`, and the seeds in `SimulationTest.seedsThatOnceFailedAreClean`.
