# A fork went unnoticed once the log was trimmed

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** All disks were put back while the archive was away, and 90 MB of commands followed. When it returned, a call went out a second time, with every status green.

**Cause.** The entry at the archive's end had left the log, and no comparison counted as no fork.

**Fix.** A primary that begins without the archive logs that, and nothing later is uploaded until the logs have been compared. An archive that reaches that entry holds another log. See [the decision](../../decisions/restore/the-named-storage.md).

**Tests.** `ArchiveGateScriptsTest.aForkIsToldFromAnOutageAfterTheLogHasBeenTrimmed`.
