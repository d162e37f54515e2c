# A clean stop counted as a partition

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** Three nodes of five were stopped with SIGTERM. When one returned, the group waited out `restart-wait`, and
moved folders waited for `recover copies`.

**Cause.** A member that sees a majority fall silent no longer vouches. A stopping node left its connections to the JVM's exit,
which closes them over 300 ms after its last heartbeat.

**Fix.** A node closes its connections to other nodes before it exits.

**Cost.** None. [Nodes that halt or are killed](killed-nodes-count-as-a-partition.md) needed another fix.

**Test.** `RestartTest.membersThatStopCleanlyLeaveTheOneThatKeepsRunningAbleToVouch`.
