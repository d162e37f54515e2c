# A burst of timers swamped a sound worker

Status: fixed.

**Found by** a model, testing from outside.

Of 1,500 timers of 30 ms, 768 had fired after 189 s.

**Cause.** Requests of 128 runs timed out, and the worker went on with them.

**Fix.** Requests shrink while they are slow, and the TypeScript worker drops those that were given up. See [Lanes for a worker's runs](../../decisions/applications/lanes-for-a-worker.md).

**Test.** `WorkerClientTest.requestsShrinkOnceTheyHaveTimedOut` and `server.test.ts`.
