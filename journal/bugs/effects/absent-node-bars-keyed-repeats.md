# A dead or older node bars repeats of equal keyed calls

Status: obsolete. Chosen keys are gone: [an action is emitted once](../../decisions/effects/emitting-an-action-once.md).

**Found by** a model that tested from outside.

**How it shows.** With one node of three dead, none of 120 unknown equal refunds could be repeated, where 79ad4966 took 70. The refusal advises a pause, and does not name the silent node. With two nodes still at 79ad4966, 33 of 120 were refused in every round, even after their equal calls had succeeded.

**Cause.** [Making repeats wait for running equal calls](moved-repeat-overtakes-a-running-call.md) caused it. `EqualCalls.askHolders` runs even at an unchanged address and account, where the key protects the call. A holder counts as calling while a former primary is silent, and a key's group on the earlier release leads the walk over the holders in a circle. No fix has been tried.

**Test.** `SharedKeyAddressTest.aRepeatAtAnUnchangedAddressDoesNotWaitForASilentNode`, expected to fail. It shows the dead node only.
