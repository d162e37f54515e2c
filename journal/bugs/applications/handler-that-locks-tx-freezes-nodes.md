# A handler that hung inside `synchronized (tx)` froze its node

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** The run was logged as left behind, but its loop never went on, and the process did not exit. Two such requests left no majority.

**Cause.** The loop ends a run under the monitor of the object that the handler has as its `Transaction`.

**Fix.** That lock is now an object of its own, which no handler can reach.

**Cost.** None.

**Test.** `ApplicationsTest.aRunThatCannotBeStoppedIsBarredAndLeftBehind`, with `lock-records`.
