# Calls with chosen keys never left groups whose commits were very slow

Status: obsolete. Chosen keys are gone: [an action is emitted once](../../decisions/effects/emitting-an-action-once.md).

**Found by** the simulator's seed 5000396, one of 753 new seeds at 9776fe94. It has not been shown on real processes.

**How it showed.** After its faults had healed, no call left for 105 s, and about 60 effects waited. The seed has syncs of 26 ms and a window of 439 bytes, so a group commits about eight entries a second. For the last 100 s, every answer to a claim took longer than 2 s, and they took 8 s on average.

**Cause.** A claim gave up after 2 s. Its effect then lifted its mark, backed off, wrote a new mark and claimed again, which wrote the key's row again. So each effect added entries faster than they committed, and its slot did not bound that load. [The slow archive's bug](slow-archive-starves-answers.md) had the same cause, but its fix made a claim wait longer only in an archived cluster.

**Tried and undone.** In every cluster, a claim to a key waited for up to 12 s while most of the key's group was heard. That cured the stall.

Runs of shared keys on that seed's cluster, with 32 different seeds for the load and the faults:

| A claim waits for | Runs that never settled |
|---|---|
| 2 s | 20 |
| 12 s | 0 |
| 1,000 s | 0 |

But a group can be heard and answer no claim, as while it waits out `restart-wait`. Each call whose key hashes to it then held its slot for 12 s, not 2. A model that tested real processes from outside showed that this held back a sound group's calls with generated keys. That is worse than a stall which only the simulator has shown. Archived clusters have that wait, and so probably that flaw.

**What a fix needs.** The asker must tell a group that is committing its claim from one that has no primary, or a claim must not hold its call's slot.

**Test.** `OpenClaimsTest.aClaimTakesALateAnswerWhileMostOfItsGroupIsHeard` is expected to fail.
