# A slow key shut out its handler's other keys

Status: fixed.

**Found by** a model, testing from outside.

One client sent commands of 3 s to one key of a TypeScript worker, one at a time. Quick commands of that handler to other keys got 429. It came with [the one rule of pacing](../../decisions/applications/pacing-slow-runs.md), whose change had also reversed the assertion against it.

**Cause.** All of the handler's keys shared the slow key's rest. When that ended, the slow key's eager client took the next trial.

**Fix.** A key with no strike rests only after another such key has blocked the worker.

**Test.** `SlowRunsTest.aHandlersOtherKeysRestOnlyWhileNewKeysBlockTheWorker`, and the assertion for `bob` in `aSlowHandlersRunsRestTogetherOnlyIfTheyBlockTheWorker`.
