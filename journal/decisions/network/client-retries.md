# Retries that cannot multiply the load

Status: in force.

## The problem

Retries after a 429 had a budget. Those after a 503, a 421 or a broken connection had only a pause of at most 48 ms, so a group that
named a primary and refused everything got each waiting call twenty times a second, for ten seconds. This was found by reading.

A primary was also doubted only if its whole node fell silent. One that answered probes but held its requests, because their loop was stuck
or the group had left it, kept reads and commands until their deadlines.

## Choices

Only the chosen options were built.

| Question | Chosen | Not chosen |
|---|---|---|
| Repeats after a failure | The first is free. Later ones go one a tick for each group, and two more for each answer. | The budget for 429s. An outage would drain it, and 500 calls of a quiet client would then need 5 s to get through a group that had recovered. Doubling needs nine round trips. |
| A primary that holds requests | After 150 ms with no answer from the group, ask another member every 50 ms. Move only to a node that names itself. | A timeout for each request, which would repeat everything when a cluster is slow. Believing any member, since one that lags would send requests to an old primary. |
| The longest pause after a 429 | 400 ms, so that calls without budget end within about 1.5 s | 1.6 s, as before, which kept an overload's retries coming for over 3 s after it |

The overdue time is counted in the router's ticks, so a pause of the client itself makes nothing overdue.

`SemelClientTest` has both cases, against scripted nodes, and each test fails without its rule. Neither rule was timed on real nodes.

## Where a long wait goes

One in twenty of the calls that took over 100 ms was traced through its attempts, at a kill and at a pause. These are single runs on 16 cores of a busy machine,
which did not hold either rate even before the fault. The shares are of the time of all traced calls over 600 ms, in the whole run.

| Orders a second, fault | At a node | Waiting after a 429 | Waiting after a 421, 503 or break | Waiting for a primary |
|---|---|---|---|---|
| 13,000, kill | 75% | 23% | 2% | 0% |
| 13,000, pause | 43% | 52% | 3% | 2% |
| 25,000, kill | 53% | 46% | 0% | 1% |
| 25,000, pause | 51% | 38% | 7% | 4% |

The shares hide the worst cases. The slowest calls that met the kill at 13,000 took 1.2 to 1.4 s, and all went the same way. The connection broke, and 57 ms later
the call was at the successor. That node held it for 150 ms and answered 421, since its view was not open yet. The call had now failed twice, and waited for
290 to 710 ms for its ration. At 25,000 such waits reached 3 s, because a group that answered with 429 released none.

So answers from before a fault now pay for repeats too, and any answer from the primary releases all that are paid for. The bound is the same: two repeats for each
answer, and one a tick. The pause of up to 48 ms between repeats was then needless, and is gone. `SemelClientTest` counts this; it has not been timed on real nodes.

Releasing everything at any answer, with no account, was rejected on paper: a group that answers one call in ten would get each call ten times.
The pauses after a 429 are unchanged. They are long only for calls that a node refuses again and again, and shorter ones would multiply the load.
