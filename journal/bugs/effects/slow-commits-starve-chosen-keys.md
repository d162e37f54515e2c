# Calls with chosen keys never left groups whose commits were very slow

Status: fixed.

**Found by** the simulator's seed 5000396, one of 753 new seeds at 9776fe94. It has not been shown on real processes.

**How it showed.** After its faults had healed, no call left for 105 s, and about 60 effects waited. The seed has syncs of 26 ms and a window of 439 bytes, so a group commits about eight entries a second. For the last 100 s, every answer to a claim took longer than 2 s, and they took 8 s on average.

**Cause.** A claim gave up after 2 s. Its effect then lifted its mark, backed off, wrote a new mark and claimed again, which wrote the key's row again. So each effect added entries faster than they committed, and its slot did not bound that load. [The slow archive's bug](slow-archive-starves-answers.md) had the same cause, but its fix made a claim wait longer only in an archived cluster.

**Fix.** In every cluster, a claim to a key waits for up to 12 s while most of the key's group is heard. A group that takes longer than that for a commit counts as down.

Runs of shared keys on that seed's cluster, with 32 different seeds for the load and the faults:

| A claim waits for | Runs that never settled |
|---|---|
| 2 s | 20 |
| 12 s | 0 |
| 1,000 s | 0 |

**Cost.** If a group is heard but answers no claim, as when all of its disks are full, each call whose key hashes to it holds its slot for 12 s, not 2. Archived clusters did so already.

**Not chosen.** Waiting without a limit settled no more runs, and would let such a group take all of a destination's slots for good.

**Test.** `OpenClaimsTest.aClaimTakesALateAnswerWhileMostOfItsGroupIsHeard`, and the seed in `SimulationTest.seedsThatOnceFailedAreClean`.
