# An archive that lost only its last second passes for complete

Status: open.

**Found by.** A model, reading the fix of [a lost end](restarted-nodes-hide-the-archives-lost-end.md). It has been shown in a test, and not on real processes.

**How it showed.** A change is archived and confirmed, all nodes are killed at once, and the storage is put back to just before that change. The nodes restart and trim their logs during an outage of the archive. Once it is back, it counts as complete, though it lacks the change until the next checkpoint arrives. If the cluster is lost before then, a restore can repeat that second's calls.

**Cause.** A primary logs how far the archive has come at most once a second, and calls do not wait for that entry. So restarted nodes take the lost second for entries that were never uploaded.

**Why it is open.** Calls could wait for the entry, which adds a commit to each. Or restarted nodes could call the archive incomplete whenever it ends before their log, which costs a restore its exactness after an ordinary crash and outage. Neither has been tried.

**Test.** `ArchiveWitnessScriptsTest.restartedNodesNoticeALostEndThatWasArchivedJustBeforeTheyStopped` is expected to fail. The same run passes if the nodes are killed 2 s later.
