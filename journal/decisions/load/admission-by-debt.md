# Admission by debt

Status: in force.

## The problem

[Admission on credit](admission-on-credit.md) steered by the age of owed work, which lags, and so needed a remembered rate for each loop. A group had to bring that rate along when it moved, and a new primary had to guess it.
In an overload it should have held the age at 230 ms, but loops were 1.4 to 3.1 s behind, and turns stretched with the age, to 380 ms. One loop ran 43 requests in 3.8 s.

## The rule

A loop's *debt* is its waiting calls and outcomes, times the recent cost of one. Its *pressure* is that debt as a share of what it may be, at most 1.

| | |
|---|---|
| Requests get 6 ms × (1 − pressure) of a turn, and owed work 3 ms × (1 + pressure ÷ 2) | So a turn's handlers take 4.5 to 9 ms, however late the work is. |
| Nothing is refused until the queue holds 700 ms, and grows | The loop's *patience* then falls to 2 ms. It doubles every 300 ms in which few are refused. |
| The debt may be as much as the patience, between 75 and 300 ms | A slow spell may borrow, and a lasting overload may not. |
| A loop that waits for processors takes longer turns | Both times are divided by the square of its share of a processor. |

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

They follow.
