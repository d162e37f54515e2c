# A setting of the next jar kept nodes down

Status: fixed.

**Found by** a model, testing from outside.

After a crash between the edit and the deployment, or a restore to before it, no node started.

**Cause.** A cluster on its first jar refused every setting that the jar did not read.

**Fix.** Once the cluster is founded, that is a warning. That also let a misspelt limit fall back on its default, so while a setting takes its default, the name must be [listed as another jar's](restart-takes-a-new-misspelt-setting.md).

**Test.** `NodeJarsTest.aNodeOfAFoundedClusterStartsWithASettingOfTheNextJar`.
