# Restarted nodes took the archive's lost end for a gap

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** The bucket was put back while the nodes were stopped. They served for 12 s, and were lost before their next checkpoint had arrived. The restore counted as complete, and a retry repeated a call.

**Cause.** Only a process's memory knew how far the archive had been.

**Fix.** The log records that. A primary whose archive ends earlier first stores a mark with no entries, by which the archive is incomplete until it is that far again. See [the decision](../../decisions/restore/the-named-storage.md).

**Later.** [A loss of only the last second](archives-lost-last-second-passes-for-complete.md) was still missed, and its fix replaced that record.

**Tests.** `ArchiveGateScriptsTest.restartedNodesTellALostEndFromAnOutage`.
