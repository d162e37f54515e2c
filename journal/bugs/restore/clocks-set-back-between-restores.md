# Clocks that go back between two restores let a left-out node empty the cluster

Status: obsolete since [Deleting `semel recover`, and copies that never go on by themselves](../../decisions/restore/deleting-recover.md).

Fixed by [deleting `semel recover`](../../decisions/restore/deleting-recover.md). The rest of this page describes that command, and its tests are gone with it.

**Found by** a model, while fixing [the same for the operator's clock](fast-clock-lets-a-left-out-node-empty-the-cluster.md).

**How it shows.** As there, if most nodes' clocks are set back, and a copy from before the first restore is restored before they have made up that time.

**Cause.** Two restores of one copy know nothing of each other, so only their times order them.

**Tried and failed.** A time above every restore that a node knows of mends only copies from after the first restore. On paper, not believing a peer whose restore is another
than the node's own. That node has the same files and hears the same heartbeat if its disk was put back to between two restores, and must then be set aside.

**Test.** `LossScriptsTest.aNodeOfAnEarlierRestoreWithALaterTimeCostsNoDiskItsIdentity` in the simulator, which is expected to fail.
