# A lost object that was not the newest went unnoticed

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** A part of a group's only checkpoint was deleted. Calls went on, every status was green, and the restore failed.

**Cause.** Nodes looked only for each stream's last segment and each checkpoint's list. New checkpoints shared old parts unchecked, so the hole could last for ever. A node that died between a write and its check left a hole in its stream, which nothing looked for either.

**Fix.** See [the decision](../../decisions/restore/mending-the-archive.md). An upload shares only parts that the store lists, and `ArchiveAudit` goes through parts and segments.

**Tests.** `ArchiveUpkeepScriptsTest.aLostPartOfTheLatestCheckpointIsUploadedAgain` and `aHoleInAStreamIsBridged`.
