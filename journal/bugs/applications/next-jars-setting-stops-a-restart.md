# A setting for the next jar could stop a restart

Status: obsolete since [Settings are part of a deployment](../../decisions/applications/settings-in-the-deployment.md).

**Found by** a model, testing from outside.

`fee-us` was added for the next jar while `fee-eu` was unset. A node that was killed then did not start.

**Cause.** A name within two letters of an unset one was taken for a slip. No distance tells the two cases apart.

**Fix.** [A rule](restart-after-a-deploy-takes-a-misspelt-setting.md) replaces the distance. Adding a name is allowed.

**Test.** `NodeJarsTest.soItDoesIfThatSettingIsSpeltMuchLikeAnUnsetOne`.
