# A second detachment under an old name was invisible

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** `semel backup detach --noted` took the name of an earlier outage. The restore counted as complete, and a retry acted again.

**Cause.** The first `attach` had told the archive that this name was over.

**Fix.** `attach` logs the name in every group before it tells the archive, and a group refuses a logged name. Level 7 logged none. So a group from that level takes a name only after a plain `detach` has been tried, which prints a new one. See [the decision](../../decisions/restore/the-named-storage.md).

**Still open.** After that plain `detach`, [a name from level 7](detachment-name-of-level-7-is-taken-again.md) is taken too.

**Tests.** `ArchiveGateScriptsTest.theNameOfAnEndedDetachmentIsRefused`, and `BackupTest.anOlderCopyThatReplacesTheArchiveIsBroughtUpToDateAndUsedOnceAttached`.
