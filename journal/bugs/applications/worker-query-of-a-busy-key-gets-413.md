# A worker's query of a busy key got 413

Status: fixed.

**Found by** a model, testing from outside.

Beside 16 writers, 5 of 200 queries of two small records did.

**Cause.** Commands moved the pointer that it followed in each of its 64 round trips.

**Fix.** A query that has been overtaken twice takes a turn on its key.

**Test.** `WorkerRunsTest.aQueryThatCommandsKeepOvertakingTakesATurn`.
