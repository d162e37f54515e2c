# A restore passed over the copy of a node that was added between the backups

Status: obsolete since [Deleting `semel recover`, and copies that never go on by themselves](../../decisions/restore/deleting-recover.md).

**Found by.** A model, testing from outside.

**How it showed.** Commands that the newest copy held got 404 from groups that reported no loss, and other groups stopped for a lost commit.

**Cause.** Nobody compared all copies. Each replica held a view change among the members that it remembered, and the older copies were a
majority of those.

**Fix.** A waiting copy fetches the committed entries of any replica that shows more, which takes it into the newest epoch. No replica
retires on the word of a copy. Each status carries an outline of the log. The command picks the newest (`GroupLogs`), and only members that
have reached its epoch accept the decision.
It also hands out the newest map, since the older copies' cluster files may not list the node that has it.

**Cost.** Every node must run this release before `semel recover`. A newest copy whose members are mostly gone cannot go on; the command
says so.

**Test.** `RestoreTest.theNewestCopyWinsThoughTheOlderOnesNeverHeardOfItsNode` and `soDoesTheCopyOfALearner`, `RestoreScriptsTest`,
`RestoreTest`. The simulator's lossy restore now takes its copies at different moments while groups move, with `NewestCopyKept`. It also
includes disks with unfound rot again, which it had skipped since seed 101506: a copy now carries its rot's mark with it.
