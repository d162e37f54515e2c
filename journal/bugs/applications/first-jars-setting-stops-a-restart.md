# A setting of a cluster's first jar stopped a restart

Status: fixed.

**Found by** a model that tested from outside.

A cluster had run only the outbox. `[settings.billing]` was added for its first jar, as the manual asks. A node that restarted before `semel deploy` exited.

**Cause.** [The earlier fix](new-setting-keeps-nodes-down.md) took a cluster with no deployment for one that is not founded yet.

**Tried and undone.** A node that had data and listed no jars only warned, as it does once there is a deployment. That [let a misspelt table refuse every call](misspelt-outbox-table-starts-a-node.md), which is worse than a node that exits and names the cause.

**Left to try.** The outbox's settings could be remembered as a jar's are, so that a name which displaces one is still refused.

**Fix.** [Settings are part of a deployment](../../decisions/applications/settings-in-the-deployment.md). A first jar's settings go with `--settings`. A node that has them in its file starts and takes that deployment, though it leads no group before.

**Test.** `NodeJarsTest.aSettingOfAFirstJarStopsNoRestartAndThatJarThenLoads`.
