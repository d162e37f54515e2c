# Sequences, sagas, signals and schedules as libraries

Status: in force.

## The problem

A marketplace's flow took 146 lines, against 78 on Restate, and much of it was bookkeeping with races: counters for parallel steps, a check for cancellation in three handlers, and a webhook that could overtake its booking. After an outage, each of 20 keys' events arrived out of order. A timer that set itself ended for good at its command's first refusal.

All four blocks are records, timers and messages on the public API, in Java and TypeScript. The core knows only [a waiting effect's origin](#the-identity-of-a-waiting-effect).

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who hears a sequence's or a saga's answers | A handler that the declaration requires | An optional one: the library's own handler would have hidden refusals that are otherwise kept for an operator |
| `once` on an effect that waits | Allowed. A name that is taken by its turn is skipped, and a saga reports that. | Refusing it, as the first version did, since a second `once` fails the handler that emits it. But a waiting call joins whichever chain is open, so its generated key depends on timing, and a restore that loses commands could refund twice. See [below](#the-identity-of-a-waiting-effect). |
| When a waiting effect is checked | As it is queued. Workers got `check` for this. | At its turn, when no client is there to be told |
| A timeout's refusal | It fails the run, so the timer is stuck and shows | Using the timer up leaves a wait that never ends |
| A schedule's run | A message from the timer's command | In that command, whose refusal would drop the next timer |
| A run that is on its way at `stop` | It checks the series, and does nothing | It would charge a customer who has left, or bring back a purged key's data |

## The identity of a waiting effect

A restore holds the calls of runs that a lost history may have made too, and that doubt follows a chain of outcomes. A waiting effect leaves its chain through a record, so it lost both the doubt and its key. On real nodes, with default settings, in both languages:

- A timer fired again after `restore --at`, and its call waited behind a new command's. That command's chain was in no doubt, so it sent the call under a new key. The provider acted twice.
- A saga's undo was stored before the restored time, and sent after it. A new `cancel` sent it again.

**A wrong guess** was that only `stable-names` made this unsafe.

| Option | Verdict |
|---|---|
| Require a `once` name | A message can have none, and an undo without one would fail only at its step's success. |
| A name from a counter | A restore sets it back, so another call gets the name, and its answer. |
| A name from the call's content, and the first free number | A body may hold a time. Without the body, the search for a free number grows with the queue. |
| A random name | Disks that are put back from snapshots rely on a rerun's getting the same key. |
| A name from the run that stores the effect, with that run's doubts | Chosen |

`newOrigin` gives the name and the doubts as one string, and `actFor` hands them to the emitting run. The name is a hash of the chain's root and, in an outcome handler, of the answered effect's key or `once` name. An effect with neither counts by its ID. A doubted origin holds its effect, whatever `stable-names` says, since its twin may have had another name.

That first fix trusted the `once` name to stop a second *emission*. A second model read it and ran these cases, each of which acted twice:

| Case | Why the name did not help |
|---|---|
| An undo that is a message, after `restore --at` | A message has no name. |
| An undo call after an incomplete restore, at a fenced or at-most-once destination | No ledger has the name. |
| An undo call after `restore --at`, more than a retention later | The dropped name has expired, and a saga can wait for longer. |
| An undo message after every disk is put back, at a keyed destination | Its target drew keys from the chain of whichever command cancelled. |
| A retried command that emits into a sequence and has a call of its own, with `stable-names` | Its chain was forked only if the queue was empty, so its follow-ons had other keys. |

So a stored effect is now treated as a timer is, as work that both histories owe. Its origin counts the restores and names the last restart of every member, and any later one puts it in doubt. It begins a chain of its own, from its origin's name, and counts for nothing in the chain that emits it. The doubt holds only that effect, and no longer the other calls of the emitting run.

Refusing messages as undos was weighed, and would have mended two cases of the five. The price of the rule is that `repeat --and-follow-ons` frees one waiting effect at a time. Letting it free the rest is wrong for a saga: a step that no other history made may be followed by an undo that one did make.

It costs each waiting call a `once` name's row, and each run at a worker one hash and about 60 bytes. Neither was timed. `StoredEffectsTest` has the cases, and the simulator's `FlowApp` catches the planted mistake 73a.

## The cron libraries

Both have since been [replaced by a parser of our own](../../bugs/applications/schedule-runs-at-wrong-times.md).

A model-written oracle listed every matching minute with Python's `zoneinfo`. It was compared with each library on random expressions, from starts near changes of daylight time and a leap day. The libraries matched only wall times, in UTC, under one rule for zones that both languages share.

| Library | Expressions | Wrong times | Verdict |
|---|---|---|---|
| croner 11.0.0, with no dependencies | 4,000 | 9 skipped 1 March 2028, as `0 0 */5 * *` did; 4 read `-SUN` as `-7` | Rejected |
| cron-parser 5.10.5, with Luxon | 7,790, with no range that ends in `SUN` | None. It refuses a list that names a value twice. | Chosen for TypeScript |
| cron-utils 9.2.1 | The same | It read `SUN` as 7, so it refused `SUN-MON` and misread `SUN-7`. None once Sunday is given as a number. | Chosen for Java |

**A wrong guess** was that the smallest library would do, since matching wall times looks trivial. The cases that differed are in `cron-times.txt`, which both languages' tests read.

## Nothing uses a library's run up

A flow waited for good in two cases. An operator could discard the pending outcome that a sequence or a saga awaited. And a signal's timeout that emitted a taken `once` name was refused, which used its timer up; the library turned refusals into failures, but that one fails the run even if it is caught. Both were reproduced in `LibraryRunsTest`.

Running the library's half of a discarded outcome was rejected, since a saga would then go on without its user's handler. One rule in the core replaces both languages' wrappers: a library's timer is stuck if it refuses, and its outcome cannot be discarded. The cure is to deploy a handler, or to purge the key.
