# An enum whose initialiser hangs stalls a loop for 11 s

Status: open.

**Found by** [a model, on real nodes](../../measurements/checks/trying-admission-and-full-disks.md). With one loop a node, other keys waited up to 29 s before the handler was barred.

**Cause.** The `Preloader` initialises a record's enum on a thread that nobody times. `RunTimer` excuses a run that waits for the JVM for 10 s, since on starved cores a sound class can take seconds.

**Not built.** A shorter excuse would bar sound handlers on starved cores, which is the commoner case.

**Test.** `NodeJarsTest.aRunIsLeftBehindSoonIfItAwaitsAnInitialiserThatHangsInThePreloader` is expected to fail.
