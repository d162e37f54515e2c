# An upgrade put a literal secret into the log and the archive

Status: fixed.

**Found by** a model that did not write the rule, on three real nodes. No release had it.

A cluster of b3d71c79 had `api-key = "sk_live_…"` in `[settings.billing]`, as its manual allows. Seconds after the roll, with no operator's command, the key was in each node's log segment and `jars/deployment`, and so on its way to the archive. Nothing takes it out of there before the retention ends.

**Cause.** A deployment and a first start refuse a value that looks like a secret. The agreement that logs an upgraded cluster's settings checked only their size. The changelog warned of it, and `semel check-upgrade` named it.

**Fix.** The agreement waits for such a value as it does for too large a total. The nodes go on with their files, `semel status` names the setting, and a deployment is refused until it is a reference.

**Test.** `DeploymentKeeperTest.anUpgradeLogsNoLiteralSecret`.
