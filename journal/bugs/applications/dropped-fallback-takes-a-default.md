# A jar that drops a setting's fallback takes the default

Status: fixed.

**Found by** a model that tested [the check for renamed settings](renamed-setting-is-deployed-with-its-default.md) from outside. Earlier releases have it too.

`fee = 30` was set. The second jar read `commission`, and fell back on `fee`. The third read only `commission`, which nobody had set. It was deployed with no warning, and charged 0.

**Cause.** A deployment suspects a rename only if the unset name is new to the jars.

**Two runs that look alike.** The running jar reads `a`, which is set, and `b`, which is not. The next reads only `b`. In one run `a` was the fallback of `b`. In the other `b` is an unrelated, optional setting.

**Left to try.** Asking for `--drop` in both runs is safe. It was not done, because every jar with an optional setting would then need `--drop` to give up another, and that flag also waives the check for missing handlers.

**Fix.** [Settings are part of a deployment](../../decisions/applications/settings-in-the-deployment.md). The third jar does not read the kept `fee`, so it is refused.

**Test.** `DeployTest.onlyADeploymentChangesSettingsAndARollbackBringsThemBack`.
