# Deploying again for a secret brought the founding jar back

Status: fixed.

**Found by.** An outside check by a model, on real processes.

**How it showed.** After a second jar had been deployed, `semel deploy` with no jar put every group back on the first, and exited with 0.

**Cause.** With no jar and no `--settings` it deployed the cluster file's `applications`, which the manual says may be left stale.

**Fix.** It refuses those if they are the first or the previous jars, and others run. If the file names none, it deploys the present ones again. Other jars in the file are still deployed, because that is how a rebuilt jar is rolled out, and the cluster remembers no older ones.

**Test.** `DeployTest.namingNoJarNeverBringsAReplacedOneBackAndAFirstSettingCanBeAppended`.
