# A rollback that was run again returned to the bad jar

Status: fixed.

**Found by** a model that read the code.

An operator whose `semel deploy --rollback` was interrupted after its commit would run it again.

**Cause.** A rollback made the jars that it replaced the previous ones.

**Fix.** It leaves the previous jars as they are, so a repeat deploys the same ones. To go forward again, deploy the file.

**Test.** `DeployTest.everyGroupSwitchesWithNoRestartAndOnlyToAJarThatLoads`.
