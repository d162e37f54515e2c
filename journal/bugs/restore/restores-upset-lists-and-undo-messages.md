# A restore can leave a list wrong, or run a saga's undo message again

Status: open.

**Found by.** Models, by reading. Neither case was run, and no test holds them yet.

**Lists.** A key enters and leaves a list by messages. If an incomplete archive has lost one, the entry is missing or stays for good, and `~relist` does not mend that. This half is fixed: [an entry now commits with its key](../../decisions/applications/histories-and-lists.md). `LibrariesTest.listsAgreeWithTheirKeysAfterAnArchiveHasLostOneNodesUploads` failed before.

**Sagas.** An undo that is a call has a `once` name from the run that stores it. One that is a message has none. If it was stored before the restored time and sent after it, a new command that undoes the saga sends it again.
The first run's calls are in the restore's findings.
