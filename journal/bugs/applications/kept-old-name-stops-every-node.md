# A setting's old name kept every node from loading its jars

Status: obsolete since [Settings are part of a deployment](../../decisions/applications/settings-in-the-deployment.md).

**Found by** a model, testing from outside.

A renamed setting kept both names, as the manual says. Another setting was later removed, to take its default. After a restart no node loaded its jars, and all answered 429.

**Cause.** [The guard for rollbacks](restart-after-a-deploy-takes-a-misspelt-setting.md) took a name that an earlier jar had read for a slip for any missing setting, at every load.

**Fix.** Such a name counts only when the jars differ from those of the node's last deployment.

**Cost.** A deployment of other jars that also removes a setting is still refused while the old name is there, since it looks like a rollback past a rename. The old jars go on running, and the error names both settings.

**Test.** `NodeJarsTest.aSettingMayBeRemovedBesideANameThatIsKeptForARollback`.
