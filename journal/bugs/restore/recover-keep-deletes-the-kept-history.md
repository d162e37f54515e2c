# `recover keep` deleted commands of the history that it kept

Status: obsolete since [Deleting `semel recover`, and copies that never go on by themselves](../../decisions/restore/deleting-recover.md).

**Found by.** A model, testing from outside.

**How it showed.** `status` named a node that lagged. Keeping it deleted 100 commands that a majority had acknowledged in the same history,
and exited with 0.

**Cause.** Every other member dropped its replica, even one whose log extended the named node's.

**Fix.** The command compares outlines of the logs, and keeps in each group the longest that agrees with the named node. It refuses a group
in which that node's log ends before the histories part. The others wait for that whole log. Replicas that have not heard of the loss drop
the other history too.

**Cost.** The command exits with 2 if any group stays stopped.

**Test.** `RestoreTest.keepingANodeThatLagsKeepsTheLongestLogOfItsHistory` and
`aNodeWhoseLogEndsBeforeTheHistoriesPartCannotChooseBetweenThem`.
