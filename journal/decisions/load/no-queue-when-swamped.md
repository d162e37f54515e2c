# No queue while most requests are refused

Status: replaced by [Admit as fast as owed work is done](admission-by-payment.md).

## The problem

In `overload`, admitted commands took 170 to 300 ms at p99, where 50 are allowed. We blamed the overload's first second. A trace of each review showed a second cause, which lasts.

[A crowded loop](admission-on-credit.md#what-failed) lets requests wait longer, so that its turns may be longer. One review in which it had a processor for 85% of its work allowed a wait of 72 ms, and 65% allowed 212.
But long turns need no queue. At three times the capacity it is always full, and everything that is admitted has passed through it.

## The change

While a loop has for seconds refused more requests than it ran, a request that a turn leaves over is refused after 2 ms. Its turns stay as long as they were. A mild overload keeps its queue, which there saves requests from being refused.

| `ModelCluster` at three times its capacity; one turn in four loses | p99 of the admitted, ms | Goodput |
|---|---|---|
| Nothing | 34, as before | 95%, as before |
| 3 ms | 231 to 64 | 85 to 84% |
| 10 ms | 415 to 133 | 73%, as before |
| 30 ms | 713 to 285 | 51 to 52% |
| 30 ms, with requests that cost far less than their calls | 637 to 309 | 52 to 47% |

| `overload` on 16 cores, admitted commands, ms | Before | After |
|---|---|---|
| Median after the first 6 s | 56 | 34 |
| p99 after the first 6 s | 201 | 47 |
| p99 in all, which the claim judges | 248 | **163** |

Those are single runs on a busy host, which was slower in the first. Both were ended before their audits, so only the model compares like with like.

Two whole runs on quiet cores, one of each build, then gave 233 ms before and **134** after. Both settled about 4,200 orders a second.

## What is left

**The claim is still missed, by the onset.** Refusals begin after about 0.7 s of lateness, and what is admitted until then is 3% of a 30 s overload.

A surge could be told from a slow spell within 250 ms, since only a surge makes the queue grow faster than the usual rate. That was not built. By estimate over 1% would still wait too long, and a bulk load into an idle cluster would be refused where it now queues.

**A wrong guess** was that admission turns a hiccup of 200 ms into refusals. In the model, such a pause of every loop refuses nothing even at 99% of the capacity, and the longest wait is 343 ms. A pause of a second refuses nothing at 95%.
The model's orders do not get dearer when they are late, and it has no [hand-overs](../cluster/shared-trouble.md).
