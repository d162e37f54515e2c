# A restore of an older release's archive could not store its doubts

Status: fixed.

**Found by** an outside check by a model, on real processes.

**How it showed.** c083cef6f booked, captured and paid out an order of the marketplace example. This version restored its archive to the open booking, with `stable-names`. A further event from the courier captured and paid out again, under other keys. With this version throughout, the capture became unknown. In the engine's tests, a queued call also took the refusal of an equal call that the restore had dropped.

**Cause.** A restored group kept its archive's feature level until every member had been heard. The ledger's outcomes run before that, so the wait that one opened had no [doubt](../../decisions/restore/keys-that-timing-chose.md), which needs level 13. The ledger's rows had no once names, for the same reason.

**Fix.** One release restores all of a cluster's nodes, so the restore itself raises each group to the highest level, and writes its ledger at that level. A group below level 7 still waits for its primary, and then its members.

**Cost.** The last release cannot start on folders that this one has restored. A call that c083cef6f stored and sent after the cut has another name when it is stored again, so it becomes unknown, where it took the ledger's outcome.

**Test.** `KeysAcrossLevelsTest.aRestoreDoubtsAWaitThatItOpensAgain`, and `QueuedAfterARestoreTest.aKeptCommandsCallTakesOnlyItsOwnOutcome` at level 12. Both failed before the fix.
