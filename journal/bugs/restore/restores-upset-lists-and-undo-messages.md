# A restore could leave a list wrong, or run a saga's undo message again

Status: fixed.

**Found by** models, by reading. Both cases were then reproduced.

**Lists.** A key entered and left a list by messages. If an incomplete archive had lost one, the entry was missing or stayed for good. Now [an entry commits with its key](../../decisions/applications/histories-and-lists.md).

**Sagas.** An undo that is a message had no identity from the run that stored it. If it was stored before the restored time and sent after it, a new command that undid the saga sent it again. Now [a stored effect begins its own chain](../../decisions/applications/libraries-for-flows.md), and any later restore or full restart puts it in doubt.

**Tests.** `LibrariesTest.listsAgreeWithTheirKeysAfterAnArchiveHasLostOneNodesUploads`, `ListsTest` and `StoredEffectsTest`.
