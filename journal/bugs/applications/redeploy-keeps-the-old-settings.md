# Deploying the running jar kept the old settings

Status: fixed.

**Found by** a model, testing from outside.

The command succeeded, and nodes then differed as they restarted.

**Cause.** It committed nothing for the same jars.

**Fix.** It commits a deployment that keeps the previous jars for a rollback. A node that missed the check loads the jars again.

**Test.** `DeployTest.everyGroupSwitchesWithNoRestartAndOnlyToAJarThatLoads`.
