# Two equal items with arrays stopped a workflow

Status: fixed.

**Found by** a model that tried to break [the rule for workflows](../../decisions/applications/workflow-reads-its-past.md), on a real node. That rule's first version caused it, and no release has it. A basket had two equal lines, and a stage's items were records with a `byte[]`. The card was charged, and the run that should begin that stage failed for good.

**Cause.** Items with one digest must be equal, and `equals` compares arrays by identity.

**Fix.** `Values.areEqual` compares arrays by their elements, at any depth. A class that is no record still needs `equals` if two of a stage's items have the same JSON, since nothing else tells a repeat from a masked field.

**Test.** `WorkflowValuesTest.itemsWithEqualArraysAreEqual`.
