# A replica missed a silence that fell between two of its ticks

Status: fixed.

**Found by** a model, reading the code.

**How it showed.** In the simulator, the loops of two backups stood still for 6 s while they were split from the other three. Those committed ten
commands and lost power, and the primary returned on an old volume. The two vouched for it, and the group went on without the ten.

**Cause.** The control loop keeps a flag for each silent node, and a replica looked at the flags only at its ticks. The old disk's return had cleared
the one that mattered.

**Fix.** A node counts each beginning and end of a silence. A replica asks who has been silent since the count that it last saw, at each tick and
before any message once the count has risen.

**Cost.** One volatile read for each message. A silence that is over within a tick now counts too, until the replica's next commit.

**Test.** `OldDiskScriptsTest.soDoNodesWhoseLoopsStoodStillWhileTheyWereCutOff`. It was not run on real processes.
