# After a deployment, a restart took a misspelt setting

Status: fixed.

**Found by** a model, testing from outside.

With `refund_limit` for `refund-limit`, restarted nodes warned, and served the default of 1,000,000.

**Cause.** `NodeJars.start` looked for slips only until the second deployment, since after a rollback the file has settings that only the later jar reads.

**Fix.** A node keeps the names, and not the values, of the settings that its jars were given, in `jars/settings`. Every load refuses an unknown name if a setting would take its default in its place: one that was set until now, or one that differs only in case and punctuation. So no slip takes a value out of force.

**What cannot be told.** One operator adds `fee-us` for the next jar, and another adds it by mistake for `fee-eu`, which was never set. Their files and disks are the same. The node [starts](next-jars-setting-stops-a-restart.md), serves as it did before, and warns in `semel status`. `semel deploy` refuses the name. A node with an empty disk, or at its first start after the upgrade, knows no earlier names.

**Tests.** In `NodeJarsTest`: `aMisspeltSettingStopsANodeAfterADeploymentToo` and `aSettingMayBeRemovedOrOutliveItsJar`.
