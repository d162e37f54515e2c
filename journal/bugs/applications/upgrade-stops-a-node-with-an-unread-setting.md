# An upgrade stopped a node that had an unread setting

Status: fixed.

**Found by** a model that tested from outside.

The cluster file had a name for the next jar, or one left by an old jar, and another setting had its default. The upgraded node exited. So did one whose disk was newer than a rename, which stalled the roll. No release had this.

**Cause.** A new rule asked for such names to be listed, which no released manual does.

**Fix.** The rule and its list are gone, which reopens [the bug that they were for](restart-takes-a-new-misspelt-setting.md).

**Test.** `DeploymentKeeperTest.anUpgradedNodeRunsWithoutItsLeftoverNames`.
