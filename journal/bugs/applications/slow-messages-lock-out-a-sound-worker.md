# Slow messages locked out a sound worker

Status: fixed.

**Found by** a model, testing from outside.

Beside 20 slow messages, 24 of 60 quick commands got 429.

**Cause.** A timeout failed every run of its request, and marked the worker as down.

**Fix.** No run marks a worker as down, and slow runs are kept apart. See [Lanes for a worker's runs](../../decisions/applications/lanes-for-a-worker.md).

**Test.** `WorkerRunsTest.aRunThatTimesOutRefusesNoOther` and `WorkerClientTest.quickRunsAreAnsweredBesideSlowOnes`.
