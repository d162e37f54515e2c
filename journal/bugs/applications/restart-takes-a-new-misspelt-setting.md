# A restart only warns of a new setting that is misspelt

Status: fixed.

**Found by** a model, testing from outside.

With `daily-limt` added for `daily-limit`, which had never been set, a restarted node went on with the default, and warned. Earlier builds refused that, until a cluster's second deployment.

**Cause.** [The rule](restart-after-a-deploy-takes-a-misspelt-setting.md) protects only the settings that a node has had. One with an empty disk, or at its first start after the upgrade, knows none.

**Two runs that look alike.** One operator adds `fee-us` for the next jar, and the node [must start](next-jars-setting-stops-a-restart.md). Another adds it by mistake for `fee-eu`. Their files and disks are the same. A distance between names was tried, and kept the first one's nodes down. `semel deploy` can tell, and refuses.

**Tried and undone.** A node refused any unknown name beside a setting that had its default, unless the table listed the name in a new `other-jars` key. Files that followed the released manual have no such list, so [upgraded nodes stopped](upgrade-stops-a-node-with-an-unread-setting.md), and the list itself [hid a missing setting](listed-name-lets-a-restart-take-a-default.md).

**A part that could be fixed.** `fee` had always been 5. A node with a new disk and `fees` in its file charged 0 in the group that it led. With its old disk it exits. Its peers know the name, so these runs do not look alike. But they send one list, of the names that they have now and those that were ever read, and it only excuses names. To refuse by it would stop a node whose setting was rightly removed. A fix needs a second list, and must wait for it before loading the jars.

**Fix.** [Settings are part of a deployment](../../decisions/applications/settings-in-the-deployment.md). A restart takes the logged settings, and a deployment refuses the name.

**Test.** `DeployTest.onlyADeploymentChangesSettingsAndARollbackBringsThemBack`, with old and empty disks.
