# Undoing replaced the value that had ended a wait

Status: fixed.

**Found by** a model that tried to break [the rule for workflows](../../decisions/applications/workflow-reads-its-past.md), on a real node. That rule's first version caused it, in both languages, and no release has it. Ann's bid ended a wait, and Bob's came later. The sale was cancelled while her charge was open, and the refund went to Bob.

**Cause.** Undoing keeps an early value as its wait's result. A signal also keeps a value that comes after its wait, and that replaced the result.

**Fix.** A wait that has a result keeps it.

**Tests.** `WorkflowValuesTest.undoingKeepsTheValueThatEndedAWait`, and its twin.
