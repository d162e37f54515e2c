# Calls with chosen keys never left groups whose commits were very slow

Status: open.

**Found by** the simulator's seed 5000396, one of 753 new seeds at 9776fe94. A model read its trace.

**How it showed.** After its faults had healed, no call left for 105 s, and about 60 effects waited. The seed has syncs of 26 ms and a window of 439 bytes, and backups kept falling back to snapshots. In the last 40 s, a quarter as many lines of the trace carried claims' answers as carried claims.

**Probable cause, unproved.** A claim gives up after 2 s and its retry writes the row again, which keeps the groups behind. That is the shape of [the slow archive's bug](slow-archive-starves-answers.md). Whether earlier builds have it is not known, and no fix was tried.

**Test.** `SimulationTest.claimsAreAnsweredThoughCommitsAreSlow` is expected to fail, until the seed moves.
