# A static initialiser that read a record broke its class

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** After a restart, a lazy holder that read a record threw `NoClassDefFoundError` until the next restart.

**Cause.** A run is abandoned with an error when its record is on disk, and a class whose initialiser throws can never be used again.

**Fix.** Inside an initialiser the read waits for the disk. The run is still started afresh afterwards.

**Cost.** A walk of the stack at each read that misses, and one wait of the loop for each such record.

**Test.** `RestartedRunsTest.aStaticInitialiserIsNotUnwound`.
