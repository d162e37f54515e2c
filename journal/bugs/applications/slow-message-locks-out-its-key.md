# One slow message shut its command's other runs out of its key

Status: fixed.

**Found by** a model, testing from outside.

At a sound worker, 24 of 30 quick commands got 429.

**Cause.** A run's [rest](one-slow-message-starves-a-typescript-worker.md) was kept by its handler and key.

**Fix.** Its input counts too. By itself, that let one key's slow commands, each with a new input, starve a worker with one thread. So the key's other runs are paced too, but rest only while slow runs block the worker.

**Test.** `WorkerClientTest.aSlowRunsRestSparesOtherInputsOfItsKey`.
