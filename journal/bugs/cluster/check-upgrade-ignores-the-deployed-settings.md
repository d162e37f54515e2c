# `check-upgrade` ignored the deployed settings

Status: fixed.

**Found by** an outside check by a model.

**How it showed.** A jar needed a setting that had been deployed, and then deleted from the cluster file, as the manual allows. The check exited with 1, though the upgrade worked.

**Cause.** It registered the jars with the cluster file's settings, which was right only below level 12. So it also left out any handler that only a deployed setting declares.

**Fix.** It uses the settings that the cluster has logged, and the file's only if there are none.

**Test.** `CheckUpgradeTest.jarsAreTriedWithTheirDeployedSettingsAndNotTheFiles`.
