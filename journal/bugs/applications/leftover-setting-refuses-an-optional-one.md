# A leftover setting refused a jar with a new, optional one

Status: obsolete since [Settings are part of a deployment](../../decisions/applications/settings-in-the-deployment.md).

**Found by** a model that tested from outside.

A renamed setting kept both names. A later jar that added an unrelated setting with a default was refused. So was a rollback after one node had got a new disk. No release had this.

**Cause.** Beside an unread name, a setting could take its default only if it had had that on the same node.

**Fix.** That rule is undone, which reopens [the bug that it was for](rollback-after-an-upgrade-takes-a-default.md).

**Test.** `NodeJarsTest.aJarMayAddAnOptionalSettingBesideAnOldName`.
