# Slow handlers take turns at a worker

Status: fixed.

**Found by** a model, testing from outside.

With eight messages of 3 s to eight handlers of a TypeScript worker, 45 and 53 of 160 quick commands failed in two runs. With all eight to one handler, 4 failed.

**Cause.** `SlowRuns` rested only the handler of the last trial, so the others used the worker meanwhile.

**Fix.** [A repeat's rest counts from when any repeat last blocked the worker.](../../decisions/applications/pacing-slow-runs.md)

**Test.** `SlowRunsTest.slowRunsOfManyHandlersLeaveTheWorkerAPause`.
