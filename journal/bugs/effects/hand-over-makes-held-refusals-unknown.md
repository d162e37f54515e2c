# A hand-over made every refusal that waited for a release unknown

Status: fixed.

**Found by** a model that tested from outside.

**How it showed.** After a restart of all nodes, 20 keyed charges were declined with no mark of a replay, and waited for `release`. One planned hand-over followed. Each was sent about eight more times, and became unknown. With no node stopped, the balancer's moves did that to 12 of 20.

**Cause.** Only the primary's memory said why such a call had kept its mark. The next primary took the mark for a doubt.

**Fix.** [The mark holds the refusal](../../decisions/effects/held-refusals.md).

**Test.** `HeldRefusalsTest.theReleaseMakesTheRefusalTheOutcome`.
