# A deployment that the archive refused stopped all effects

Status: fixed.

**Found by** a model that tested from outside.

**How it showed.** The archive had no room for a new jar, so `semel deploy` was refused. Nodes then uploaded no segment, their calls waited, and even the old jar could not be deployed.

**Cause.** A node owed the archive every jar in its folder, deployed or not, and its stream waited for them.

**Fix.** It owes only the jars that run, and those of a deployment that went ahead while detached (`RunningJars`). A deployment stores only its own.

**Test.** `RunningJarsTest.onlyTheDeployedJarIsOwedToIt`.
