# A mended worker was shut out for half a minute

Status: fixed.

**Found by** a model, testing from outside.

A handler was too slow for 12 s, and a mended worker then replaced it. The key's new commands got 429 for 28 s more.

**Cause.** A key with two strikes shared its handler's rest of 16 timeouts, and sent nothing that could end it.

**Fix.** [A new run rests for two timeouts at most.](../../decisions/applications/pacing-slow-runs.md)

**Test.** `SlowRunsTest.aNewRunIsSoonTriedHoweverOftenItsKeyHasBlockedTheWorker`.
