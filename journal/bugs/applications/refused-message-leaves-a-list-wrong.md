# A refused message left a list wrong for good

Status: fixed.

**Found by** the model that wrote the lists, by reading. Another reproduced it.

A key that changed its state at the 32nd hop was never listed. An operator who cancelled stuck messages had the same result.

**Cause.** A list counts enterings and leavings, so no later message makes up for one that never runs.

**Fix.** A list's message has no limit of hops, and its cancellation is refused with 409.

**Tests.** `LibrariesTest.aListsMessageIsNeverTooDeep` and `MessagesTest.aListsMessageCannotBeCancelledAndRunsOnceItsCommandIsBack`.
