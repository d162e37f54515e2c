# An upgrade takes a misspelt setting for a leftover

Status: fixed.

**Found by** the model that [put settings into deployments](../../decisions/applications/settings-in-the-deployment.md), by reading. No release had it.

**How it showed.** An upgraded node leaves out the names that its jars do not read, since b3d71c79 told users to keep old names for a rollback. A name that was misspelt in the very restart that upgraded the node looked the same, so its setting took the default. b3d71c79 refused that.

**Fix.** That release kept the names that it gave its jars. Unread names are leftovers only while the cluster file still has all of those. Otherwise the node starts without its jars, and names the unread setting. This guesses at no likeness of names, so it also refuses a file that drops one old name and keeps another; the cure is to delete both.

**Test.** `DeploymentKeeperTest.aNameThatIsMisspeltInTheUpgradeIsNoLeftover`.
