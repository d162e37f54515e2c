# Nodes call each other with the operator's token

Open.

**Found by** the project itself, as a limit in its journal.

**How it showed.** A node shows the operator's token when it fetches the map or exchanges bars. Whoever reads one node's credentials can therefore do
all that an operator can.

**Cause.** Those calls use the operator's HTTP routes, and there is no token for nodes.

**Tried and failed.** No fix was built. A fourth token would have to reach every node before an upgrade. It would also gain little: the same folder holds
the node's key, with which a thief can speak the replication protocol.

**Test.** `TokensTest.whatANodeShowsItsPeersIsNotAnOperatorsRight`, which is expected to fail.
