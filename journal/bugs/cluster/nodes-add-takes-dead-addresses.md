# `nodes add` committed addresses at which nothing listened

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** A mistake in the cluster file cut every node off, and neither the right file nor a restart undid it.

**Cause.** The command checked only groups that move.

**Fix.** A node gets new addresses only if it answers and says that it listens at them. A cluster that is already cut off [finds itself by
its file](../restore/restore-at-new-addresses.md).

**Cost.** The node must be restarted at its new addresses before the command, not after.

**Test.** `ClusterStatusTest.aNodeIsGivenNewAddressesOnlyIfItListensThere`.
