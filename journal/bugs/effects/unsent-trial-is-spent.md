# An open breaker's trial was spent though no call left

Status: fixed.

**Found by** the simulator's seed 6011427 at 79ad4966. It has not been shown on real processes.

**How it showed.** A gateway had opened a node's breaker for an at-most-once destination. The service was well again, but twelve effects waited for 90 s and no call left.

**Cause.** The trial was taken when its effect was marked. In the seed, the upload of each such mark failed once, so the mark was lifted and the call never made. The next trial was then up to 45 s away, or ten minutes while probes failed. A hand-over or a cancellation wasted a trial in the same way.

**Fix.** An effect is marked if a trial is due, and takes the trial only as it is sent. So an unrepeatable call that was marked before the breaker opened now waits too. A call that chooses its key still takes the trial before it claims the key.

**Test.** `AmbiguousServiceTest.aTrialThatTheArchiveKeptFromLeavingIsNotSpent`, and the seed in `SimulationTest.seedsThatOnceFailedAreClean`.
