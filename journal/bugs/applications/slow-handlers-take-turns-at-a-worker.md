# Slow handlers take turns at a worker

Status: open.

**Found by** a model, testing from outside.

With eight messages of 3 s to eight handlers of a TypeScript worker, 45 and 53 of 160 quick commands failed in two runs. With all eight to one handler, 4 failed.

**Cause.** `SlowRuns` rests only the handler of the last trial, so the others use the worker meanwhile.

No fix has been tried. [One rest for all handlers](twenty-slow-messages-starve-a-worker.md) came before this rule, and held back quick runs that had once timed out.

**Test.** `SlowRunsTest.slowRunsOfManyHandlersLeaveTheWorkerAPause`. It is expected to fail.
