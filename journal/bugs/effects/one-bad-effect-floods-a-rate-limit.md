# One effect that always failed switched off the slow-down at a rate limit

Status: obsolete since [One window in place of the controllers of rates](../../decisions/effects/one-window.md).

**Found by** a model, testing from outside.

**How it showed.** A provider answered calls over its limit with 429 and `Retry-After: 60`. With one earlier effect that always got 500, a backlog
sent it seven times its limit. At most once, 2,529 effects became unknown instead of 447.

**Cause.** The fix for [a run of untried failures](untried-failures-hold-up-a-backlog.md) blames a backlog's effects while retries only fail. One effect's retries
were enough, however old. Effects that the limit turned away were retried late or never, so no success ended the blame.

**Fix.** A failure with a `Retry-After`, or one that leaves its effect unknown, always counts against the service, and is no evidence against effects.
Blame needs failed retries of eight different effects within a minute.

**Cost.** A backlog with many bad effects that get a `Retry-After`, or become unknown, drains as slowly as at a limit.

**Tried and failed.** Counting every 429 against the service stranded good effects behind those that always get one, as a limit for each recipient would cause.
A 429 without `Retry-After` is retried within moments, so at a true limit those retries succeed and end the blame.

**Test.** `FailingBacklogTest.badEffectsDoNotHideALimit` and `RetryRecordTest`.
