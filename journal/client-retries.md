# Retries that cannot multiply the load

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
