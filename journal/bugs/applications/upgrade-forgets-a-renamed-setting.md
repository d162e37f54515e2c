# An upgrade forgot a renamed setting

Status: obsolete since [Settings are part of a deployment](../../decisions/applications/settings-in-the-deployment.md).

**Found by** a model that tested from outside.

A setting was renamed under 2221adad, with both names kept. After the upgrade every deployment was refused for the old name. Once that was dropped, [a rollback took the default](rollback-after-an-upgrade-takes-a-default.md).

**Cause.** That build stored no names, and nobody asked the previous jars.

**Fix.** Before a node refuses a deployment for a name that it does not know, it has the previous jars register, and notes what they read.

**What failed.** Asking at every load with such a name ran two jars' `register` within one time limit, and refused a slow jar that would otherwise have loaded.

**Test.** `NodeJarsTest.anUpgradedNodeStartsWithAnOldNameAndAsksThePreviousJarForItAtADeployment`.
