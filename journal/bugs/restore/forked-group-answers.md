# A group answers with old values although its archive proves a loss

Status: open.

**Found by.** A model that tested from outside.

**How it showed.** Five nodes have an archive. Nodes 1, 2 and 3 acknowledge the values 3 to 42, which are uploaded. Node 3's volume is put back unmarked, and it boots with 4 and 5, as in [holders that stay away](../replication/holders-that-stay-away.md). The group shows `forked`, and a query gets 200 with the value 2. The same follows if every disk is put back. The retry of a lost command also runs again, though its effects wait.

**Cause.** The archive's gate holds only effects, events and an operator's changes. [The manual](../../../docs/backup.md#when-the-archive-fails) says that commands go on in every state, and promises of a `forked` group only that its effects wait. But the group knows by then that its answers lack acknowledged commands.

**A proposed fix, not built.** Refuse commands and queries with 503 while a group is `forked`, until a restore or `semel backup detach`. It is more than one condition:

- The log records a fork only once it has grown as long as the archive's, and today commands make it grow. Until then only the primary's `GroupArchiver` knows, from the archive being ahead while the primary is in contact with a majority. That guess now only colours a status. It would have to be safe to refuse on, also for a new primary that has yet to commit its log.
- A restarted node answers before it has read the archive. Closing that window makes every start wait for the archive, which an outage of the archive must not do. So the first answers would still be old.
- Timers and other groups' messages change the state as well.

**Test.** `ArchiveGateScriptsTest.aGroupThatKnowsOfAForkGivesNoOldAnswer` is expected to fail.
