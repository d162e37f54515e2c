# Nodes held the operator's token

Status: fixed.

**Found by** the project itself, as a limit in its journal.

**How it showed.** A node showed the operator's token when it fetched the map or exchanged bars. Whoever read one node's credentials could therefore do
all that an operator can.

**Cause.** Those calls used the operator's HTTP routes, there was no token for nodes, and a node checked the operator's token against a copy of it.

**Fix.** Nodes get `node.token`, a digest of the operator's token. A node shows it to its peers, where it adds only bars to a client's rights, and knows the
operator's token by that digest. A node that still has `operator.token` derives the digest and shows the token itself, so an upgrade rolls with no new file.

**Cost.** The operator takes the old file off the nodes after the upgrade. A node's key still lets a thief speak the replication protocol, and a node that
is taken over sees the token of an operator who calls it.

**Test.** `TokensTest.whatANodeShowsItsPeersIsNotAnOperatorsRight`, and `SecurityTest.nodesNeedNoOperatorsTokenAndTakeNewTokensWhileTheyRun`.
