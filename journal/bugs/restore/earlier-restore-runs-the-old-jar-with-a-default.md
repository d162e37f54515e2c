# A restore to an earlier time ran the old jar with a renamed setting's default

Status: obsolete since [Settings are part of a deployment](../../decisions/applications/settings-in-the-deployment.md).

**Found by.** A model that tested from outside.

**How it showed.** The setting `fee` was renamed for a new jar, and the old name was later removed. A restore to a time before that deployment, with the latest cluster file, ran the old jar with the default of `fee`. The provider was charged 100 in place of 105. The command did not say that it changed the jars.

**Cause.** A node refuses such a default only for a setting that it has had, and a restored node has had none.

**Fix.** A restore sees in its ledger that it undoes a deployment. It then names the jars, and notes in the node's `jars/settings` that any setting may have been set. Until those jars have loaded once, the node takes no default beside a name that they do not read. It says which two names are at fault, and loads the jars once the file is mended.

**Cost.** An optional setting that was never set looks the same, so the operator may have to remove the later jar's new setting. Storing the names in the archive would be exact, but needs a new field, and helps no existing archive. A node that holds no group, or joins with an empty disk, has had no setting, as in any cluster.

**Tests.** `FolderRestoreTest.onlyARestoreThatUndoesADeploymentDoubtsTheSettingsDefaults` and `NodeJarsTest.jarsThatARestoreWentBackToTakeNoDefaultBesideAnUnreadSettingUntilTheyHaveLoaded`.
