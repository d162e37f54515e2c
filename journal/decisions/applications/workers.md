# Handlers in a worker

Status: in force.

## The problem

Real logic needed Java. The log holds only decisions, so it does not matter where a handler runs. But a handler's run was one call on the loop, in five places: commands, queries, outcomes, timers and messages.

## Waiting

| Option | Verdict |
|---|---|
| The gateway reads, asks the worker, and sends a `transact` with an expected version | Serves only clients' commands, and costs a confirmed read each time |
| An asynchronous path in each of the five places | Five new ways to lose an answer at a hand-over |
| **A worker's answer is a row that has yet to be fetched** | Chosen |

All five already start afresh after a wait for the disk, and a third party's answer is already logged while its handler waits. So none of them changed. `RowFetcher` gained a *signal*, and a jar's run a null check and a type check.

## Which records the worker gets

| Option | Round trips for a new order | |
|---|---|---|
| The whole key | 1 | A customer may have any number of records |
| The handler declares them | 1 | Names come from the input, so declaring needs a language of its own |
| The worker stops and asks for one that it lacks | 1 for each record | An exception that user code can catch |
| **What was not sent counts as absent, and the answer lists what was read** | 1 | Chosen |

The primary compares those records with what it showed, by value. That one check covers a wrong guess, another command, expiry and a purge, and needs no version. It also guesses: the names that a handler read twice running, and those that its chain has kept.
The price is that a handler may run on a state that never was, so its errors are logged only by the primary, after the check. Orders on uneven keys took 1.08 runs each.

The check alone would let a busy key's runs void each other, so they take turns. A lock that a run must release would leak whenever a run is dropped, as when its client is refused. The turn is passed on by a step of its own instead.

## Smaller choices

- **429, not 503, for a worker that is down.** Released clients and forwarding nodes take 503 for a lost primary, and would hold up that group's other applications.
- **The decision is not the outbox's `Transact` record.** Sharing it would have made each side refuse half of the fields, and limited names to 64 characters. It shares the parts that have logic: calls, due times and outcomes. Methods and headers came that way with no new code.
- **A bearer token, not a signature.** A worker is a pure function, so a replay gains nothing, and forged answers need TLS either way.
- **JSON Lines.** A run with a large integer takes the slow parser alone, and a bad answer fails only its run. Node.js 20 gives a reviver no source text, so digits cross its parser as marked strings.

## Figures

Five nodes on 10 cores, 64 groups, five clients, and the worker on one core. Each key's answers were checked to count up without a gap. The aim was 5,000 a second.

| Load | Commands a second | Worker, µs each | Median, p99 |
|---|---|---|---|
| 1,280 at once, each client's busiest key taking 12%; cold | 9,100 | 72 | 22 ms, 1.9 s |
| The same, three times more | 15,400, 15,800, 14,900 | 50, 49, 51 | 15 ms, 0.7 s |
| 64 at once on one key | 900 | 288 | 79 ms, 105 ms |
| One at a time | 320 | 346 | 2.8 ms, 6.4 ms |

A run that has a request to itself costs the worker six times as much, though part of that is waking an idle process. The p99 is probably the busiest keys' queues: at 12% of 3,100 a second, each needs a round trip every 2.7 ms.
Sending a key's waiting runs together would lift that, but every worker would have to chain their writes. It was not built.

By `testing/primary-cost/run` on a busy machine, a jar's order took 1.003 times as long after this change as before it, and allocated and logged no more.

## Checks

The simulator runs its usual application in a `FakeWorker`, under all its checkers. Seed 6 catches planted mistake 96a, no check of what was read, as a lost command, and 96b, a turn that is not passed on, as a stall.
Sixty more seeds of that, and 24 of messages through restores, were clean.

## Details at 2.0.0

A command gets 429 if 1,024 wait for its key, or 4,096 in its group. A query takes a turn on its key only if commands keep changing what it reads. A timer's `after` counts from when the primary takes the answer, which is a little later than the run's `now`. The runs of a request that timed out are repeated singly, and [paced](pacing-slow-runs.md). `semel_events_total` counts `worker_run` and `worker_unavailable`.
