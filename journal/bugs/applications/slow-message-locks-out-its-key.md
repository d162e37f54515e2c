# One slow message shut its command's other runs out of its key

Status: fixed.

**Found by** a model, testing from outside.

At a sound worker, 24 of 30 quick commands got 429.

**Cause.** A run's [rest](one-slow-message-starves-a-typescript-worker.md) was kept by its handler and key.

**Fix.** Its input counts too.

**Test.** `WorkerClientTest.aSlowRunsRestSparesOtherInputsOfItsKey`.
