# A second restore runs the old jar with a renamed setting's default

Status: fixed.

**Found by.** A model that tested from outside.

**How it showed.** A restore to an earlier time undid a deployment, and the nodes rightly [refused the old jar](earlier-restore-runs-the-old-jar-with-a-default.md) beside the later cluster file. The operator restored the new history to its end, with the same file. Nothing was said, and charges were 100 in place of 105.

**Cause.** The doubt about defaults is only in each node's `jars/settings`, and the second restore undoes no deployment.

**Fixes weighed, not built.** To keep the doubt, or the settings' names, in the archive needs a new field. To doubt defaults at every restore would stop ordinary restores whose file has an unread name beside an optional setting.

**Fix.** [Settings are part of a deployment](../../decisions/applications/settings-in-the-deployment.md). Every restore brings the logged settings back. If there are none, it has the cluster file checked strictly.

**Test.** `FolderRestoreTest.aSecondRestoreKeepsTheSettingsOrTheDoubtOfTheFirst`, and `DeploymentKeeperTest`.
