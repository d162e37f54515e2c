# An answer is logged even if its handler cannot run yet

Status: in force.

## The problem

An answer reached the log only with its handler's decision, or after that handler had failed. So everything that waited for a handler also waited in memory:

- A new primary closed 200,000 inherited effects at the speed of cold handlers: [7 to 19 s](closing-a-large-take-over.md), and 30 s in the run below.
- A planned stop logged only what fitted into one step, and [dropped the rest](../../bugs/effects/planned-stop-drops-large-declines.md), with the whole spool.
- An outcome that was due [could not be discarded](../../bugs/effects/due-outcome-cannot-be-discarded.md).

## When to log

| Option | Verdict |
|---|---|
| Every answer, before its handler | Not built. Nearly all handlers run within a turn, and each call would pay for a step that nobody reads. |
| Whatever a turn leaves over | Not built. It adds work exactly when a loop is short of time, and for receivers that keep their answers anyway. |
| **Only what is late, and could be lost or is in somebody's way** | Built |

A third party's answer is logged after 100 ms, at once when memory is short, and before a hand-over. A fenced receiver's is logged only when a take-over has found 2,048 or more.
On a full disk only a hand-over logs any, since the room that is left is reserved for decisions. A logged answer can leave memory at the next checkpoint, so the spool empties at the speed of the log and not of the handlers.

The stage `RECOVERED` went, with the gate that stopped a group's calls during a take-over. Kept refusals had their own store, counts and reads. They are now parked like unknown effects, which saved 150 lines.

## What each step gained

The first take-over of `bin/larkfield chaos --scenario in-doubt`, on 16 cores of a host whose speed varied by two. Each figure is one run, which was stopped after that take-over and so has no audit. † ran under a profiler.

| | Seconds until the services see all closed | Until the handlers have run, and unsent effects have closed |
|---|---|---|
| `f4311948` | 30.1 | 32.9 |
| Each answer is logged by rewriting its row | 4.2, 3.8† | 32.8 |
| With the new balancer, admission and window | 4.2 | 12.9 |
| A step that holds only the answer | 1.8† | 11.8† |
| And new orders are braked until the handlers have run (not kept) | 1.8† | 13.0† |
| The step, and the handlers' records are read ahead | 2.2, 1.5 | 13.0, 8.2 |
| **And calls go on meanwhile** (in turn with the row above) | **1.3, 1.6** | **6.1, 7.3** |

- **Rewriting rows** took 920 ms of the loop, of which zstd had 630. The step takes 190 ms. The commit "Log an answer whose handler cannot run yet" has the slower way.
  A checkpoint still rewrites the row, so the step states the row's size, and entries and checkpoints count that. Otherwise 6,000 small answers in one entry could unpack to gigabytes.
- **The old balancer** moved the group three times in 13 s, since its loop was full. Logged answers are not open, so its guard against that no longer saw them.
- **Reading ahead.** The loop spent 2.2 s of 7 finding the handlers' records in the store. An effect names [the records that it keeps](../storage/kept-records.md), so reader threads now load those.
  Whole runs were too noisy to show this gain by itself.
- **Calls** to a destination stop while 2,048 of its answers wait. Answers that a take-over found no longer count, since fewer calls would not bring fewer of them. They take turns with new ones.

What is left of the first 1.5 s: 0.2 s to apply the log, 0.2 s to make objects of the effects, 0.2 s to read the receivers' pages, 0.2 s to log, and requests in interpreted code.
The rest of the time is one loop that runs 400,000 handlers and makes 450,000 calls, while it takes few new orders.

**The target for follow-ons is not met every time.** One whole run, of `9abec447`, closed the accepted effects in 1.4 s and took 12.2 s for the rest, against 10. The group took about 3,000 new orders a second meanwhile, where the run of 6.1 s
took about 500. Braking them may gain now, and was not tried again. Its three take-overs had 626,023 effects in doubt, none was sent again, and the audit was clean.

## A planned stop

Five nodes with heaps of 256 MiB had 3,008 at-most-once answers of 60 KB, behind a handler of 10 ms. In a like test, level 5 had kept 415.

| The hand-over waits | Unknown | The stop took |
|---|---|---|
| 3 s | 632 | 6.5 s |
| **Until 3 s after its last progress, and 20 s at most** | 0 | 11.5 s |

It does not wait for keyed calls that are still in flight. That would stop a busy group's payments for seconds at every hand-over, and their repeats are safe.

## The price

`testing/primary-cost/run` with the plain jar, as ratios to the build before: 1.022, 1.022 and 1.000 for the first commit, where a second copy of that earlier build gave 1.012. Reading ahead, the turns and the parked refusals
together gave 0.99. Allocation and logged bytes did not change. Judging, closing and control calls come to under 4% of a primary's time there, so nothing more was tuned.

## Wrong guesses

- An earlier page rejected this design, since no order would settle sooner and each effect would be written twice. The second write is what the step removes.
- The test of the 8 MiB limit passed as soon as each answer was followed by a seal, because its answers compress to nothing. Only real processes and random bytes showed that 3 s was too short.

**Tests.** `LoggedAnswersTest`, `ManyStuckTest`, `PageRewriteTest`, `CallDrainTest`. The simulator's seeds 2, 1 and 7 catch the planted mistakes 14b, 14c and 14d. Its handlers are seldom late: 120 seeds logged 41 such answers.
