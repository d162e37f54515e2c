# After an accepted fork, the abandoned log counted as complete

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** A `forked` group was detached and attached. It archived nothing and sent its calls. A restore brought back the abandoned log as complete, and a retry repeated a call.

**Cause.** The detachment ended at the new log's op, which the abandoned log had long passed. Nothing was uploaded until the new log was as long.

**Fix.** A detachment ends beyond both logs, and the primary logs empty entries until its log is the longer. See [the decision](../../decisions/restore/the-named-storage.md).

**Tests.** `ArchiveGateScriptsTest.anAcceptedForkReplacesTheLongerLogInTheArchive`.
