# Twenty slow messages starved a worker with one thread

Status: fixed.

**Found by** a model, testing from outside.

With 20 messages of 2.5 s each and a timeout of 2 s, no quick command got through, 60 to 100 s later.

**Cause.** The worker goes on with runs that have timed out. Their repeats were sent eight at a time, each [rested](one-slow-message-starves-a-typescript-worker.md) at most 32 s, and together they took 50 s.

**Fix.** `SlowRuns` lets a loop repeat such a run only once the worker has answered something that was sent after the last repeat. A probe with no token asks for that. A worker with many threads answers at once, so it loses little. If a repeat has blocked the worker, all slow runs rest three times as long.

**Cost.** After a pause of the worker, up to 1,024 runs of each loop are repeated singly.

**Tests.** `WorkerClientTest.slowRunsDoNotPileUpAtAWorkerWithOneThread`. `quickRunsAreAnsweredBesideSlowOnes` needs its pause no more.
