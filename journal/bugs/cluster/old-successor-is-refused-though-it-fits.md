# A successor of the dead member's own release was refused

Status: fixed.

**Found by** a model that tested from outside. No release had this bug.

**How it showed.** Two nodes of three were upgraded, and the third died, so the groups stayed at their level. `semel nodes replace` refused a successor of the earlier release, and said falsely that no group would take it on.

**Cause.** [The check of a new node's level](node-of-an-earlier-release-is-added.md) guessed a group's level from the members that answered.

**Fix.** It refuses only if all members answer. With a silent member, no status shows the group's level, which is [an open bug](healing-picks-a-node-of-an-earlier-release.md).

**Test.** `ClusterStatusTest.aDeadMemberMayHaveKeptItsGroupAtItsSuccessorsLevel`.
