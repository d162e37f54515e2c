# Nodes that stayed refused a majority that had moved

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** Three nodes of five moved as the manual says, after the other two had restarted. No group served until `restart-wait`
ended, and `nodes add` failed.

**Cause.** Once a node had called from the map's address, its address in the cluster file was refused for the rest of the callee's run.

**Fix.** The file's address is refused only while a connection from the map's is open.

**Cost.** A node whose file is out of date admits a peer's old machine while that peer is down, as it did before after its own restart. A
machine that vanishes without closing its connections holds its address until keep-alive ends them, or the callee restarts.

**Test.** `PeerNetworkTest.aNodeThatStayedFollowsOneThatMovesAfterItWasHeard`.
