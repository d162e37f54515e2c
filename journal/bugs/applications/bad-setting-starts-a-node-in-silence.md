# A misspelt setting started a node with no jars and no warning

Status: fixed.

**Found by** a model that tested from outside.

A cluster had had no jar, and one node was down. Another restarted with a first jar and a misspelt setting. It served 404 for the application, and `semel status` showed nothing. The release before exited.

**Cause.** [A silent peer may know of a deployment](node-that-missed-a-deploy-starts-first.md), so the node started and left its jars to the keeper. With no deployment to fetch, the keeper had nothing to warn of.

**Fix.** A node exits if a majority, itself included, knows of no deployment at all. If fewer answer, it starts, and warns in its log and its status until it hears of one.

**Tests.** `NodeJarsTest.aSilentPeerMayKnowALaterDeploymentOnceTheNodeIsFounded` and `aNodeThatStartsWithoutItsJarsWarnsUntilItKnowsOfADeployment`.
