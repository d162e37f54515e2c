# An archive that lost only its last second passes for complete

Status: fixed.

**Found by.** A model, reading the fix of [a lost end](restarted-nodes-hide-the-archives-lost-end.md). It has been shown in a test, and not on real processes.

**How it showed.** A change is archived and confirmed, all nodes are killed at once, and the storage is put back to just before that change. The nodes restart and trim their logs during an outage of the archive. Once it is back, it counts as complete, though it lacks the change until the next checkpoint arrives. If the cluster is lost before then, a restore can repeat that second's calls.

**Cause.** A primary logs how far the archive has come at most once a second, and calls do not wait for that entry. So restarted nodes take the lost second for entries that were never uploaded.

**Fix.** The log held a lower bound, where "complete" needs an upper one. A new primary now takes every inherited entry for one that may have let a call leave, and its marks call the archive incomplete until it has them. After an ordinary crash the same segment brings those entries. A primary that loses the archive logs the exact bound, and lets nothing leave until a later entry has ended that hold. So an outage that began before the restart still leaves the archive complete. The entry of every second is gone.

**Cost.** If a primary and the archive fail at the same moment, and the outage leaves a gap, the archive counts as incomplete from its return until the group's checkpoint arrives. The nodes' and the archive's bytes are then those of a lost second. Calls wait one more commit after an outage. Having each call wait for a logged bound would have added a commit to all of them.

**Tests.** `ArchiveWitnessScriptsTest.restartedNodesNoticeALostEndThatWasArchivedJustBeforeTheyStopped`. `ArchiveGateScriptsTest.restartedNodesTellALostEndFromAnOutage` guards the outage.
