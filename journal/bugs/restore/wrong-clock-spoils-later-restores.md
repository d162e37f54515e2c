# A restore that was refused for a wrong clock left that time in the cluster

Status: obsolete since [Deleting `semel recover`, and copies that never go on by themselves](../../decisions/restore/deleting-recover.md).

**Found by** a model, testing from outside.

**How it showed.** Of two nodes, one was a day fast. `recover copies --without 3` failed, and worked once the clock was mended. A later restore left node 3 out again,
and on its return the others set their disks aside.

**Cause.** [The median of the nodes' clocks](fast-clock-lets-a-left-out-node-empty-the-cluster.md) is the faster of two. The fast node accepted and stored that time before the other refused it, and later restores then looked older.

**Fix.** Before it tells any node, the command reads all clocks at once. It refuses unless they agree to 3 s, and with its own machine's to 10 minutes.

**Cost.** A restore waits until the operator has set the clocks right.

**Test.** `RestoreClockTest.clocksThatDisagreeAreRefusedHoweverManyNodesAnswer` and `nodesThatAreAllFarFromTheOperatorsClockAreRefused`.
