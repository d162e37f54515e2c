# Sequences, sagas, signals and schedules as libraries

Status: in force.

## The problem

A marketplace's flow took 146 lines, against 78 on Restate, and much of it was bookkeeping with races: counters for parallel steps, a check for cancellation in three handlers, and a webhook that could overtake its booking. After an outage, each of 20 keys' events arrived out of order. A timer that set itself ended for good at its command's first refusal.

All four blocks are records, timers and messages on the public API, in Java and TypeScript. The core has no new case, and an application that declares none pays nothing.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who hears a sequence's or a saga's answers | A handler that the declaration requires | An optional one: the library's own handler would have hidden refusals that are otherwise kept for an operator |
| `once` on an effect that waits | Allowed. A name that is taken by its turn is skipped, and a saga reports that. | Refusing it, as the first version did, since a second `once` fails the handler that emits it. But a waiting call joins whichever chain is open, so its generated key depends on timing, and a restore that loses commands could refund twice. This was found by reading, and no test restores such a key. |
| When a waiting effect is checked | As it is queued. Workers got `check` for this. | At its turn, when no client is there to be told |
| A timeout's refusal | It fails the run, so the timer is stuck and shows | Using the timer up leaves a wait that never ends |
| A schedule's run | A message from the timer's command | In that command, whose refusal would drop the next timer |
| A run that is on its way at `stop` | It checks the series, and does nothing | It would charge a customer who has left, or bring back a purged key's data |

## The cron libraries

A model-written oracle listed every matching minute with Python's `zoneinfo`. It was compared with each library on random expressions, from starts near changes of daylight time and a leap day. The libraries matched only wall times, in UTC, under one rule for zones that both languages share.

| Library | Expressions | Wrong times | Verdict |
|---|---|---|---|
| croner 11.0.0, with no dependencies | 4,000 | 9 skipped 1 March 2028, as `0 0 */5 * *` did; 4 read `-SUN` as `-7` | Rejected |
| cron-parser 5.10.5, with Luxon | 7,790, with no range that ends in `SUN` | None. It refuses a list that names a value twice. | Chosen for TypeScript |
| cron-utils 9.2.1 | The same | It read `SUN` as 7, so it refused `SUN-MON` and misread `SUN-7`. None once Sunday is given as a number. | Chosen for Java |

**A wrong guess** was that the smallest library would do, since matching wall times looks trivial. The cases that differed are in `cron-times.txt`, which both languages' tests read.
