# A restore shut out the node with the newest copy, if a later map had removed it

Status: obsolete since [Deleting `semel recover`, and copies that never go on by themselves](../../decisions/restore/deleting-recover.md).

**Found by.** A model, testing from outside.

**How it showed.** `recover copies` exited with 1, and a group stayed without a primary. With that node stopped, the command would have
given up its commands without asking for `--without`.

**Cause.** Every node took the newest map, and nodes refuse a caller that the map lacks. The members waited for that caller's log.

**Fix.** The command requires the holder and the members of each newest log, whether or not the map has them. It gives the nodes a map that
has those as leaving before it names any log.

**Cost.** That version of the map is handed out without a commit, since the map's group may need those nodes. The operator removes them again.

**Test.** `RestoreTest.aRestoreGoesOnFromANodeThatALaterMapHasForgotten`.
