# A cluster that was called shut out went on acknowledging

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** The old nodes had lost their mount. Ten seconds after the take-over, they answered 200 to a command that the new cluster lacks. Even with the mount, a take-over lost their last commands.

**Cause.** A node learned of the seal only from the archive, and only after it.

**Fix.** A take-over has the old nodes refuse commands and upload the rest. Then it seals, and tells them so. It names the groups that it could not drain, and the nodes that it could not tell. See [the decision](../../decisions/restore/the-named-storage.md).

**Still open.** [A restart without the archive](restarted-node-forgets-its-shut-out.md) undoes the shut-out.

**Tests.** `ArchiveGateScriptsTest.aDrainEndsWithEveryAnswerArchivedAndLapsesWithoutASeal`, and `BackupTest.aTakeOverShutsOutNodesThatCannotSeeItsSeal`.
