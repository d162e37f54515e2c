# A crash of all nodes left a gap in the archive

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** Uploads took a second each, and all nodes were killed. A drill to an earlier time was then refused for a missing entry.

**Cause.** A node's own checkpoint passed entries that were not yet archived. Those stayed only in memory.

**Fix.** A checkpoint ends where the archive is known to end, and logs the rest again. It waits so for 15 s at most, and for 2 MiB a group at most, less if that would make the next round due. Memory, full disks and erasure all wait for checkpoints, so an outage must not stop them. A crash in a longer outage still leaves a gap, as the outage itself may.

Carrying each entry only once would have needed no clock, but a node begins a round as soon as it has booted, before its archive is open.

**Cost.** With an archive, each round logs again what is not known to be archived, which at a backup is up to 250 ms and one upload of the log. That was not measured.

**Test.** `ArchiveUpkeepScriptsTest.aCrashOfAllNodesWithUploadsOutstandingLeavesNoGap`.
