# A setting for the next jar can stop a restart

Status: open.

**Found by** a model, testing from outside.

`fee-us` was added for the next jar while `fee-eu` was unset. A node that was killed then did not start.

**Cause.** `NodeJars.areAlike` takes a name that is within two letters of an unset one for a slip. No distance tells the two cases apart; see [the opposite bug](restart-after-a-deploy-takes-a-misspelt-setting.md) for what might.

**Test.** `NodeJarsTest.soItDoesIfThatSettingIsSpeltMuchLikeAnUnsetOne`. It is expected to fail.
