# `nodes add` ended a drain

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** A drained node that came back at new addresses led groups again.

**Cause.** The map's entry was replaced by the cluster file's, which is always active.

**Fix.** A drained node keeps its state.

**Cost.** None.

**Test.** `MapChangesTest.aDrainedNodeStaysDrainedAtItsNewAddress`.
