# A filter stopped a retry whose item lacked an optional field

Status: fixed.

**Found by** a model that tried to break [the rule for workflows](../../decisions/applications/workflow-reads-its-past.md), on a real node with a worker. No release has it. New code left a refused payout out, and `retry` got 500, since the remaining payout had a `memo`.

**Cause.** The TypeScript package took the present items' fields for those that the code needs.

**Fix.** If the stage began with every item that the code now lists, the code has only left some out, and it gets the copy.

**Test.** `workflow.test.ts`: "an item may be filtered out though the others have more fields".
