# A refused message left a list wrong for good

Status: fixed.

**Found by** the model that wrote the lists, by reading. Another reproduced it.

A key that changed its state at the 32nd hop was never listed. An operator who cancelled stuck messages had the same result.

**Cause.** A list counts enterings and leavings, so no later message makes up for one that never runs.

**Fix.** At first a list's message had no limit of hops, and could not be cancelled. [Lists now need no messages](../../decisions/applications/histories-and-lists.md).

**Tests.** `ListsTest`.
