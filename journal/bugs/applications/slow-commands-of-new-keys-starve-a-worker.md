# Slow commands to new keys starve a worker

Status: open.

**Found by** a model, testing from outside.

One client sent commands of 3 s to a TypeScript worker, one at a time, each to a new key. In two runs, 65 and 69 of 80 quick commands to another handler failed.

**Cause.** `SlowRuns` paces only runs and keys that have timed out. A slow handler's new keys get a queue of their own in `WorkerClient`, but are sent at once, so they pile up at a worker with one thread.

No fix has been tried. One that paces the whole handler must not [shut out its quick keys](slow-key-shuts-out-a-quick-key.md).

**Test.** `SlowRunsTest.aHandlerThatTimesOutOnEveryKeyIsPacedOnANewOne`. It is expected to fail.
