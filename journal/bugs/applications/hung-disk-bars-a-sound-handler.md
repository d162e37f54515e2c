# A hung disk got a sound handler barred on every node

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** A handler read 100 records from disk. The primary's disk stopped answering reads, and that node was killed. The healthy nodes then gave
500 for that key until an operator lifted a bar.

**Cause.** From its seventeenth record on disk, a run reads on the handler's thread. The watchdog charged that wait to the handler, and barred it at 1.25 s.

**Fix.** A run says when it is in the store, and the watchdog then charges only the processor time that it uses. So no run is left behind in the middle of a
look-up either.

**Cost.** The loop waits for as long as that read does, as it does for a record with a fresh name.

**Test.** `RunTimerTest.aRunThatWaitsForTheStoreIsChargedOnlyForItsComputing` and `RestartedRunsTest.aRunSaysWhenItWaitsForTheDiskSoThatItsHandlerIsNotBlamed`.
