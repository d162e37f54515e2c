# A cluster moved silently to a copy of its archive

Status: fixed.

**Found by** a model, reviewing a proposed fix.

**How it showed.** All nodes were restarted onto a copy, one by one. The original still counted as complete, and a restore from it repeated a call.

**Cause.** As with [one node](node-on-a-copy-splits-the-archive.md). Agreement among the nodes cannot show this case.

**Fix.** Effects wait at any origin but the logged one, until a detach and an attach. See [the decision](../../decisions/restore/the-named-storage.md).

**Tests.** `ArchiveGateScriptsTest.allNodesOnACopyLetNothingLeaveUntilItIsAttached`. A test in `BackupTest` had demanded the silent move. It now demands that effects wait, and then the same catching up.
