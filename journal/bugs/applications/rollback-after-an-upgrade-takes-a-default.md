# A rollback after an upgrade can take a renamed setting's default

Status: fixed.

**Found by** a model that read the code. A unit test showed it.

A setting was renamed and its old name removed, although the manual says to keep both. The nodes were then upgraded from below feature level 9. A rollback ran the earlier jar with the default.

**Cause.** A rollback protects only the settings that a node remembers as set, and no node has seen this name. Any other deployment [now needs `--drop`](renamed-setting-is-deployed-with-its-default.md).

**Two runs that look alike.** The running jar reads `a`, which is set. The previous one reads only `b`, which is not. In one run `a` is `b` renamed. In the other `b` is an unrelated, optional setting, and that jar ran with its default. The files and the disks are the same.

| Tried | Why it was dropped |
|---|---|
| Refusing any new default beside an unread name | It [refused ordinary deployments and rollbacks](leftover-setting-refuses-an-optional-one.md) |
| Asking for `--drop` at a rollback, as at other deployments | On three nodes it refused the second run: a return to the jar and the settings that had just been running, with no upgrade or rename |

**Left to try.** A deployment could record which settings its jars were given. A rollback would then be refused only if one of those is missing, or if there is no such record. That is a new stored field.

**Fix.** [Settings are part of a deployment](../../decisions/applications/settings-in-the-deployment.md). A rollback returns to the logged settings, and is refused if there are none.

**Test.** `DeploymentTest.aRollbackToJarsThatLoggedNoSettingsIsRefused`, and `DeployTest.onlyADeploymentChangesSettingsAndARollbackBringsThemBack`.
