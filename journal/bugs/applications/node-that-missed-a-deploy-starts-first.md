# A node that had missed a deployment could not start first

Status: obsolete since [Settings are part of a deployment](../../decisions/applications/settings-in-the-deployment.md).

**Found by** a model, testing from outside.

A node was down during a deployment that renamed a setting. After a full stop, it exited if it started before its peers.

**Cause.** A node whose jars refuse its settings [asks its peers](restart-after-a-deploy-takes-a-misspelt-setting.md) for a later deployment. It took silence for a no.

**Fix.** A founded node exits only if every peer answers that it knows no later one, or [a majority knows of none at all](bad-setting-starts-a-node-in-silence.md). Otherwise it starts without jars, and loads the latest once it can. A node with a blank folder still exits, as it must at a cluster's first start.

**What failed.** The first fix spared only a node that had stored a deployment. A backup hears of the first one by asking, every 5 s, so one that died sooner still exited.

**Cost.** While a peer is down, a misspelt setting may give a node that runs no jars and warns, in place of one that exits.

**Test.** `NodeJarsTest.aSilentPeerMayKnowALaterDeploymentOnceTheNodeIsFounded`.
