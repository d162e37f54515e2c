# Twenty slow messages starved a worker with one thread

Status: fixed.

**Found by** a model, testing from outside.

With 20 messages of 2.5 s each and a timeout of 2 s, no quick command got through, 60 to 100 s later.

**Cause.** The worker goes on with runs that have timed out. Their repeats were sent eight at a time, each [rested](one-slow-message-starves-a-typescript-worker.md) at most 32 s, and together they took 50 s.

**Fix.** `SlowRuns` lets a loop repeat such a run only once the worker has answered something that was sent after the last repeat. A probe with no token asks for that. A worker with many threads answers at once, so it loses little. Once two repeats in a row have blocked the worker, the node's slow runs of that handler all rest for 16 timeouts. [A later rule](../../decisions/applications/pacing-slow-runs.md) has replaced that rest.

These are the quick commands that passed, of those sent, in each 20 s. Each row is one run, with three nodes, three groups and a TypeScript worker. The first attempt gave each loop a quarter of the worker, and three loops took most of it. The second kept quick runs that had once timed out resting with the slow ones.

| The common rest | To 20 s | 40 | 60 | 80 | 100 |
|---|---|---|---|---|---|
| Each loop's, three times the blocked time | 0 of 7 | 0 of 4 | 1 of 11 | 12 of 30 | 8 of 20 |
| The node's, 16 timeouts | 0 of 7 | 18 of 30 | 22 of 36 | 13 of 15 | 38 of 38 |
| The same, with a key's runs paced together | 1 of 7 | 6 of 17 | 16 of 39 | 10 of 25 | 16 of 40 |
| **Each handler's, 16 timeouts** | 1 of 7 | 19 of 21 | 36 of 37 | 17 of 21 | 39 of 39 |
| The same | 1 of 7 | 15 of 16 | 39 of 39 | 20 of 24 | 38 of 38 |
| The same | 1 of 7 | 21 of 22 | 39 of 39 | 14 of 19 | 39 of 39 |

**Cost.** A quick run that timed out behind slow ones can be taken for one, and rest. After a pause of the worker, up to 1,024 runs of each loop are repeated singly.

**Tests.** `WorkerClientTest.slowRunsDoNotPileUpAtAWorkerWithOneThread`. `quickRunsAreAnsweredBesideSlowOnes` needs its pause no more.
