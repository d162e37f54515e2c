# A node that did not declare a destination passed for one that reached it

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** A service was down, and its destination was added to or removed from the cluster file in a rolling restart. The nodes that declared it gave every group to those that did not,
and were not ready until all had the same file. A further URL that was down did the same.

**Cause.** A heartbeat named only what its node could not reach, and `HealthMonitor` took a peer to reach all else.

**Fix.** A node also lists what fails for a peer and what it does not declare itself, marked as undeclared, and `Reach` compares two nodes without those. A marked name is never repeated, so it ends with the last node that declares it.
The layout of a heartbeat is unchanged. An earlier release finds a name that it does not know, and makes no comparison with that node.

**Cost.** None measured. A node that still runs an earlier release marks nothing, so finish an upgrade before you add a destination that is down.

**Test.** `ReachScriptsTest.norDoesANodeThatNoLongerDeclaresItDrawEveryGroup` and `theFirstNodeToDeclareAnAddressThatIsDownTakesItsGroupsBack`.
