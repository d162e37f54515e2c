# A list of effects had no bound in bytes

Status: fixed.

**Found by** a model, reading the code.

**How it showed.** In a test, an outcome handler threw an exception with a message of 120 KB, and the effect's detail held all of it. A page of 1,000 such
effects would not fit in a frame between nodes, and each effect in memory kept its text outside the budget.

**Cause.** A page is bounded by its count. Keys and paths have limits, and bodies are left out, but a handler's exception has none.

**Fix.** The detail keeps its first 500 characters, so a page takes a few megabytes at most.

**Cost.** The rest of a long message is only in the node's log.

**Test.** `EffectFateTest.aHandlersLongErrorIsCutShortInItsEffectsDetail`.
