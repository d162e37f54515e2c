# A jar that renamed a setting was deployed with its default

Status: obsolete since [Settings are part of a deployment](../../decisions/applications/settings-in-the-deployment.md).

**Found by** a model that read the code, as a part of [the rollback's default](rollback-after-an-upgrade-takes-a-default.md). Three nodes of 79ad4966 showed it, with no upgrade.

`fee = 30` was set. The next jar read `commission` in its place, and nobody had added that. `semel deploy` succeeded, and the jar charged 0.

**Cause.** A deployment protected only the settings that a node remembered as set.

**Fix.** The running jar tells what it reads. If a setting that is set would go unread, while one that the running jar does not read would take its default, the deployment needs `--drop`, as for a missing handler. [The earlier rule](leftover-setting-refuses-an-optional-one.md) counted every unread name. This one counts only a name that the deployment itself stops reading, and stores nothing.

**Cost.** A jar that gives up one setting and adds an unrelated, optional one looks the same, and needs `--drop` too.

**Test.** `DroppedPartsTest`.
