# Kept refusals counted towards the quota after a fail-over

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** For 0.3 s after a kill, commands got 429 for a backlog that held only kept refusals, and `status` counted those as open.

**Cause.** The log counted rows, but not how many were refusals. A new primary learnt that only by reading them all.

**Fix.** At feature level 4 the destination's record has the count. A flag says so, and records without it still open.

**Cost.** Each refusal that is kept or discarded logs its destination's record. Refusals from before level 4 are counted from the next such change on.

**Test.** `OperatorTest.keptRefusalsAreOutsideTheQuotaBeforeANewPrimaryHasReadThem`.
