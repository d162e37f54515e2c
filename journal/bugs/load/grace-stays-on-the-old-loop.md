# A cold node refused its first group's requests

Status: fixed.

**Found by.** A model, in the counters of 15 machines at the peak.

**How it showed.** While a zone was rebuilt, a new node got its first group and refused 2,745 attempts. A client waited 2.3 s, where the zone's loss had cost 0.6.

**Cause.** A loop refuses nothing for 3 s after a take-over. But a backup is on whichever loop reads its frames, so a new primary often moves at once, and its new loop knew of no take-over.
The group also brought no credit, since its rate had not been measured yet.

**Fix.** A group tells each loop that it comes to of its take-over. Until its own rate is known, it counts as the cluster's mean. In the simulator, refusals fell from 451 to none. The credit's part was not measured, and the 15 machines were not run again.

**Tried and failed.** We first suspected missing key maps, but the node's readers were idle. Giving no groups to a node that still copies others was not built: after 90 s it counts as warm, and would then get heavy groups while still cold.

**Test.** `HandOverScriptsTest.aNewPrimaryRefusesNothingWhileItsCodeIsCompiledThoughItChangesLoops`.
