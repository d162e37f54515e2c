# Pacing slow runs at a worker

Status: in force.

A worker with one thread goes on with a run that has timed out. Each earlier rule moved the stall to another pattern: many handlers, new keys, or a mended worker.

**The rule.** A run is a trial if its handler, its key or it has timed out and had no answer since. Trials go one at a time, to a free worker. After a new run has blocked the worker, new runs whose handler or key has a strike rest for two timeouts. A key with no strike rests only if the blocking run's key had none either, or [a slow key would shut it out](../../bugs/applications/slow-key-shuts-out-its-handlers-other-keys.md). After a repeat has, repeats rest for 2 to 16 timeouts, by those strikes. Both rests are the node's, for all handlers.

It replaced a rest for each handler, the count of blocks in a row, three tests of what seems slow, and the [queue for slow handlers](lanes-for-a-worker.md).

| Quick commands that failed, two runs each | Before | Now |
|---|---|---|
| Slow commands to new keys, of 80 | 65, 69 | 12, 12 |
| Slow messages to eight handlers, of 160 | 45, 53 | 26, 15 |
| Slow commands to one key, of 80 | Not measured again | 15, 12 |
| Ten slow messages and three nodes, of 130 | Not measured again | 16, 10 |

**Not built.** One rest for new runs and repeats alike is either too long for a mended worker or too short for several nodes, which cannot see each other's trials. One starting time for both would let a stream of slow commands starve every repeat.

**Cost.** A client that keeps sending slow commands blocks the worker for 3 s in 7, where one key used to rest for 32 s. A repeat whose handler has strikes competes with other handlers' repeats for one trial in each rest. After a handler had hung for 20 s at a worker with many threads, most of its 400 quick messages ran within 8 s, where it had been 4.
