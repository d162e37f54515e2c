# Pending outcomes on disk waited for a service that they did not need

Status: fixed.

**Found by** a model, reading the code.

**How it showed.** In a test with a small window, 96 of 100 outcomes stayed pending after their handler was mended, for as long as
their destination was paused or down. With the defaults that takes over 8,192 retries that wait for a call in one group.

**Cause.** Spilled retries and spilled pending outcomes shared one queue, which is read only while few retries wait in memory.

**Fix.** Pending outcomes are spilled to a queue of their own, which is read whenever memory has room for their handlers.

**Cost.** A group may read back 4,096 of each kind a second, instead of 4,096 in all.

**Test.** `ManyStuckTest.pendingOutcomesOnDiskDoNotWaitForRetriesThatCannotBeSent`.
