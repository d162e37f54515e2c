# A restore lost acknowledged webhooks, and a restored group's first commands

Status: fixed.

**Found by** a model, reviewing the manual's limits.

**How it showed.** The manual admitted both. A provider never sends an event again after a 200. A second restore before a group's first checkpoint lost all that the group had acknowledged.

**Cause.** Only calls and operators' answers waited for the archive.

**Fix.** An event's success waits too, as does a repeat's, and becomes 503 after 2 s. A restored group's answers wait in the same way for its first checkpoint. If that takes longer, it refuses commands without running them. See [the decision](../../decisions/restore/the-named-storage.md).

**Tests.** `ArchiveGateScriptsTest.anEventAndItsRepeatSucceedOnlyOnceArchived`, and `BackupTest.aRestoredGroupAcknowledgesNothingBeforeItsFirstCheckpointIsArchived`.
