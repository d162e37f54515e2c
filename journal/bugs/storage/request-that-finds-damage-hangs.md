# The request that found a damaged store was never answered

Status: fixed.

**Found by** the simulator, in a seed that rots a primary's store.

**How it showed.** The node gave up its disk and refused every waiting request, except one. Only its client's own timeout ended that one.

**Cause.** A look-up that finds damage throws, which ends the host but not the process. The request that made the look-up had
left its queue and had not yet joined those that wait for a commit, so closing the engine did not find it.

**Fix.** Both places that run a request, at first and after a wait for a row, answer it with 503 before they pass the failure on.

**Cost.** None. The answer does not claim that nothing was applied.

**Test.** `DamagedStoreTest`.
