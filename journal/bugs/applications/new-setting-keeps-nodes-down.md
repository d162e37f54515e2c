# A setting of the next jar kept nodes down

Status: obsolete since [Settings are part of a deployment](../../decisions/applications/settings-in-the-deployment.md).

**Found by** a model, testing from outside.

After a crash between the edit and the deployment, or a restore to before it, no node started.

**Cause.** A cluster on its first jar refused every setting that the jar did not read.

**Fix.** Once the cluster is founded, that is a warning. At first this also let a misspelt limit fall back on its default, so [a name that displaces a setting](restart-after-a-deploy-takes-a-misspelt-setting.md) is still refused.

**Test.** `NodeJarsTest.aNodeOfAFoundedClusterStartsWithASettingOfTheNextJar`.
