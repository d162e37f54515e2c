# A purged key's call kept its body on the disks

Status: fixed.

**Found by** a model, reading the code against the manual.

**How it showed.** A purge cannot withdraw a call that may have acted. If such a call had no outcome handler, and closed more than `erasure-delay` later, as one that waits for an operator does, no store was asked to erase its body.
That stayed on the disks and in the archive until some compaction happened to reach it.

**Cause.** A purge asks for erasure again once the group's earlier effects have closed, but the outbox's figure for that counts only those with handlers.

**Fix.** The entry that closes a cancelled call asks for an erasure, if the group has asked for one since the call's command. Waiting for all calls instead would have let one unknown mail hold every later purge of its group, until they got 429.

**Cost.** Nothing in a group that never purges. In one that does, a call that was cancelled for another reason can cause one more compaction.

**Test.** `PurgeTest.aCallWithNoHandlerThatClosesLongAfterwardsIsErasedThen`.
