# A restart only warned of a new setting that was misspelt

Status: fixed.

**Found by** a model, testing from outside.

With `daily-limt` added for `daily-limit`, which had never been set, a restarted node went on with the default, and warned. Earlier builds refused that, until a cluster's second deployment.

**Cause.** [The earlier rule](restart-after-a-deploy-takes-a-misspelt-setting.md) protected only the settings that a node had had. A name [for the next jar](next-jars-setting-stops-a-restart.md) and a slip leave the same file, so this was thought to have no fix. But the file can say which it is.

**Fix.** No setting takes its default beside a name that no jar has read, unless the table lists that name in `other-jars`. That replaces both the comparison of letters and the test for a setting that has gone missing. Nodes tell each other the names that their jars have read, so an empty disk needs no list for an old name.

**Rejected.** Remembering nothing, and asking for every unread name to be listed, is simpler. It stops the nodes of those who [keep an old name](kept-old-name-stops-every-node.md), as the manual tells them to.

**Cost.** A node that restarts between the edit and the deployment does not load its jars, if the new name is not listed and another setting has its default. After a restore, or an upgrade from below feature level 9, so it is for a name that only a jar before [the previous one](upgrade-forgets-a-renamed-setting.md) read. The error gives the line to add.

**Tests.** In `NodeJarsTest`: `soDoesOneThatIsSetForTheFirstTime`, `aNodeOfAFoundedClusterStartsWithASettingOfTheNextJar` and `anEmptyDiskTakesAPeersWordForAnOldName`.
