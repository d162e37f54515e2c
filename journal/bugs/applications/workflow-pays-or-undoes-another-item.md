# A workflow paid or undid another item

Status: fixed.

**Found by** an outside check by a model, on three real nodes at c083cef6f. With items from a `Map.copyOf` and one restart, `retry` paid a seller twice and another never, in 6 of 7 orders. With a `Set.copyOf` and a kill, 10 of 10 orders released the refused item and kept a held one. A deployment that sorted or filtered the items did the same in both languages, and a TypeScript worker with fewer items overlooked a refused payout.

**Cause.** A stage remembered an item by its place, and called `items` again at each answer and retry. The TypeScript handler also looped over those places, and not over the outcomes.

**Fix.** A stage stores its items when it begins, and a place is one among those. See [the decision](../../decisions/applications/workflow-reads-its-past.md), which also says what holds for a stage that c083cef6f began.

**Test.** In `workflow-cases.txt`, which both test kits run: "a retry pays the items that were refused"; "a retry pays an item that the code now leaves out, and no other"; "a retry does not guess the items of level 12". `WorkflowValuesTest` has the awkward classes, and mistake 74a plants the bug.
