# A name that was listed for the next jar let a restart take a default

Status: obsolete since [Settings are part of a deployment](../../decisions/applications/settings-in-the-deployment.md).

**Found by** a model that tested from outside.

An operator renamed `fee` in the cluster file, and listed the new name as another jar's. The node restarted before the deployment, and charged the default of 0 with no warning. No release had this.

**Cause.** The list replaced the test for a setting that has gone missing.

**Fix.** [The list is gone](restart-takes-a-new-misspelt-setting.md), and that test is back.

**Test.** `NodeJarsTest.aMisspeltSettingStopsANodeAfterADeploymentToo`.
