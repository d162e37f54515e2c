# After a deployment, a restart took a misspelt setting

Status: obsolete since [Settings are part of a deployment](../../decisions/applications/settings-in-the-deployment.md).

**Found by** a model, testing from outside.

With `refund_limit` for `refund-limit`, restarted nodes warned, and served the default of 1,000,000.

**Cause.** `NodeJars.start` looked for slips only until the second deployment, since after a rollback the file has settings that only the later jar reads.

**Fix.** A node keeps the names, and not the values, of the settings that its jars were given, in `jars/settings`. Every load refuses an unread name if a setting would take its default in its place: one that was set until now, or one that differs only in case and punctuation. So no slip takes a value out of force.

**What failed.** The first version stopped a node that had missed a deployment which renamed a setting, so it now asks its peers. It also passed a name that another jar had read, so a rollback took the old name's default.

[A setting that was never set](restart-takes-a-new-misspelt-setting.md) is another case.

**Tests.** In `NodeJarsTest`: `aMisspeltSettingStopsANodeAfterADeploymentToo` and `aSettingMayBeRemovedOrOutliveItsJar`.
