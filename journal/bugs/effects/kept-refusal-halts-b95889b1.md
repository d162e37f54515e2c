# A rolling upgrade from an unreleased build halted its nodes

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** One of three nodes was upgraded from b95889b1, and kept a refusal. The other two halted at their next checkpoint, and again at each start, until they were upgraded too.

**Cause.** That build already has feature level 4, to which fields have been added since.

**Fix.** None in the code. That build was not released, and all of one release's changes share one level. Its data opens, and the changelog says to stop all its nodes first.

**Cost.** Such an upgrade needs a stop.

**Test.** None. `UpgradeTest` rolls between feature levels.
