# A wait for a subclass of ReentrantLock halted its node

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** A query waited 3 s for a lock of a library's own class, and the primary exited with 70.

**Cause.** A run left the loop only at calls that were known to wait, and only the JDK's own lock classes were known.

**Fix.** That list is gone: [a jar's handler never runs on the loop](stuck-handler-halts-nodes.md), so any wait can be left behind.

**Cost.** See there.

**Test.** `ApplicationsTest.aRunThatCannotBeStoppedIsBarredAndLeftBehind`, whose lock is now a subclass.
