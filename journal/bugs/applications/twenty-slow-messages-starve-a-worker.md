# Twenty slow messages starve a worker with one thread

Status: open.

**Found by** a model, testing from outside.

With 20 messages of 2.5 s each and a timeout of 2 s, no quick command got through, 60 to 100 s later.

**Likely cause.** The worker goes on with runs that have timed out. Each [rests](one-slow-message-starves-a-typescript-worker.md) at most 32 s, and together they take 50 s.

**Not yet tried.** One budget for all of a worker's slow runs.

**Test.** `WorkerClientTest.slowRunsDoNotPileUpAtAWorkerWithOneThread`. It is expected to fail.
