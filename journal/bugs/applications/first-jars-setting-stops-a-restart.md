# A setting of a cluster's first jar stopped a restart

Status: fixed.

**Found by** a model that tested from outside.

A cluster had run only the outbox. `[settings.billing]` was added for its first jar, as the manual asks. A node that restarted before `semel deploy` exited.

**Cause.** [The earlier fix](new-setting-keeps-nodes-down.md) took a cluster with no deployment for one that is not founded yet.

**Fix.** A node that has data and lists no jars only warns, as it does once there is a deployment. A node with an empty disk still exits, since that may be a cluster's first start.

**Test.** `NodeJarsTest.aSettingOfAFirstJarStopsOnlyAFirstStart`.
