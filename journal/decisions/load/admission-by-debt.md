# Admission by debt

Status: rejected.

## The problem

[Admission on credit](admission-on-credit.md) steered by the age of owed work, which lags, and so needed a remembered rate for each loop. A group had to bring that rate along when it moved, and a new primary had to guess it.
In an overload it should have held the age at 230 ms, but loops were 1.4 to 3.1 s behind, and turns stretched with the age, to 380 ms. One loop ran 43 requests in 3.8 s.

## The rule

A loop's *debt* is its waiting calls and outcomes, times the recent cost of one. Its *pressure* is that debt as a share of what it may be, at most 1.

| | |
|---|---|
| Requests get 6 ms × (1 − pressure) of a turn, and owed work 3 ms × (1 + pressure ÷ 2) | So a turn's handlers take 4.5 to 9 ms, however late the work is. |
| Nothing is refused until the queue holds 700 ms, and grows | The loop's *patience* then falls to 2 ms. It doubles every 300 ms in which few are refused. |
| The debt may be 300 ms, which shrinks with the patience, to 75 | A slow spell may borrow, and a lasting overload may not. |
| A loop that waits for processors takes longer turns | Both times are divided by the square of its share of a processor, and so is the debt that a patient loop allows. |

**Why it is stable.** The debt grows only while requests get more than their steady share, and that share falls as the debt grows, with no memory between. The only delay is the services', and what calls in flight can still bring is bounded.
Each pressure below 1 leaves requests some time, and at 1 a turn still runs one, so no loop is shut. Patience has one way down and one way up, and the way up needs an empty queue.

## In the model

`AdmissionTest`'s 19 scripts on `ModelCluster` kept their limits. Each rule ran them with five seeds, of which the test has the first.

| Rule | Runs that fail, of 95 | Which |
|---|---|---|
| On credit | 6 | A quiet group is refused (4), goodput on a noisy host, refusals last after a slow spell |
| **By debt** | 2 | A quiet group is refused twice in 150,000 requests |

These drafts failed with the first seed:

| Draft | What failed |
|---|---|
| A fixed limit of 150 or 300 ms of debt | Where late work is dearer, refusals never ended after a slow spell. Short turns also refused orders on a noisy host. |
| Owed work that doubles with the pressure | A p99 of 56 ms in an overload, where 50 are allowed |
| The queue's age as the sign of an overload | At three times the capacity it reaches 700 ms only after a second. The work in the queue shows it sooner. |
| Patience that grows whenever few are refused | At 110% it grew back, and the queue with it, to 600 ms. Some sets of constants passed by luck, which is why the seeds were varied. |
| A limit of 50 ms in an overload | Turns without any time for requests refused a quiet group in every seed. |

## On real nodes

Each rule had one run of five nodes on 32 cores at 70,000 orders a second, and one of three nodes on 12 cores at 16,000. All four audits were clean. Waits are the longest, in ms.

| | Five nodes: credit | Debt | Three nodes: credit | Debt |
|---|---|---|---|---|
| All frozen for 300 ms | 442 | 522 | 395 | 418 |
| A burst of 1.5 times for 5 s | 107 | 469 | 49 | 31 |
| Busy threads on most cores for 2 s | 565 | 2,425, with 18,000 attempts refused | 340 | 643 |
| Four or five times the load: orders settled a second | About 125,000 | About 145,000 | About 55,000 | About 50,000 |
| The whole run's p99 of dispatch | 17,700 | 1,600 | 1,100 | 1,100 |

Both runs of five nodes filled their disk as the overload ended, so they say nothing of recovery, and their dispatch is partly the disk's. With three nodes the load itself was up to 2.8 s behind, and refusals ended with its backlog.
The cold start on 12 cores refused about 10,000 attempts by debt, and 25 on credit; on 32 cores neither refused any.

**So debt is not shown to be better.** It was worse whenever processors were short for a moment, and better in one lasting overload of two. It was tried for a while because its turns are bounded and it remembers no rate.
The loss to busy threads was answered afterwards, by the larger debt of a patient loop that waits for processors. Allowing 700 ms always failed five of the model's scripts, since that much is then still owed when the loop starts to refuse.

With that change, the two rules then took turns three times within one run at 80,000 a second, with a clean audit and no order refused in the end:

| Longest waits, ms | Credit | Debt |
|---|---|---|
| 24 busy threads for 2 s | 2,048; 522; 565 | 1,958; 553; 303 |
| A burst of 1.5 times for 5 s | 80; 78; 84 | 293; 71; 516 |

So they are now level under busy threads, and **credit is better in a burst.** We guess that debt takes time from requests too early, on a loop that is only just full. That may also be behind [the peak's slow seconds](a-loop-for-replication.md#the-number-of-loops).
Credit was therefore restored.

Debt is in the commit "Admit by debt, and remember no rates".

## What is left

The controllers of a busy node went from eleven to ten, and `Policy` has 64 constants for 58, though some only moved there. The aim of a few was missed.
Messages and timers now share one time among a loop's groups, where each group had its own. Reading sockets is still bounded only by the 50 ms of `ReadTurns`, and a request is read whole before it is refused.
