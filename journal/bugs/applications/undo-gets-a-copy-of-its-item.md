# A TypeScript undo got a copy of its item

Status: fixed.

**Found by** a model that tried to break [the rule for workflows](../../decisions/applications/workflow-reads-its-past.md), on a real node with a worker. That rule's first version caused it, and no release has it. A trip booked the constants `HOTEL` and `FLIGHT`, and its undo told them apart by `===`. The flight was cancelled twice and the hotel never. A stage whose items had a small `bigint` never ended, since its undo got a `number`.

**Cause.** The package always gave the stored value, where Java looks for the equal item that the code lists.

**Fix.** It looks for that item first. An item whose copy would change a type is stored as a digest.

**Test.** `workflow.test.ts`: "an item that is still listed is given itself, and no copy changes a bigint".
