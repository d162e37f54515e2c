# Slow commands to new keys starve a worker

Status: fixed.

**Found by** a model, testing from outside.

One client sent commands of 3 s to a TypeScript worker, one at a time, each to a new key. In two runs, 65 and 69 of 80 quick commands to another handler failed.

**Cause.** `SlowRuns` paced only runs and keys that had timed out. A slow handler's new keys were sent at once, so they piled up at a worker with one thread.

**Fix.** [One rule paces every run](../../decisions/applications/pacing-slow-runs.md) whose handler has timed out and had no answer since.

**Test.** `SlowRunsTest.aHandlerThatTimesOutOnEveryKeyIsPacedOnANewOne`.
