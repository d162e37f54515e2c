# A stage of large items hung its outcome handler

Status: fixed.

**Found by** a model that tried to break [the rule for workflows](../../decisions/applications/workflow-reads-its-past.md), on a real node without the optimising compiler. That rule's first version caused it, and no release has it. An order of 200 KB in 32 items stayed in its first stage, because the join's run took over 1 s. The node then stopped running that handler for a time.

**Cause.** Each of the 32 undos searched from the first item, which made 528 digests. Each digest reflected on every record again, and copied its text at each level. TypeScript also described the whole input for each undo.

**Fix.** The search begins at the item's own place. A digest appends to one text, and knows each class's fields. TypeScript hashes the input's JSON.

| The whole order took | c083cef6f | Before | Now | Now, with the items reversed meanwhile |
|---|---|---|---|---|
| In a jar | 0.2 s | It did not end in 15 s | 0.4 s | 0.4 s |
| In a worker | 0.7 s | 2.3 s | 1.1 s | 1.4 s |

The last column is of one run on a shared machine, as is the one before it. In another order the search still grows with the square of the items.

**Test.** `WorkflowValuesTest.anUndoLooksAtOneItemIfTheOrderIsTheSame`. No test counts TypeScript's work.
