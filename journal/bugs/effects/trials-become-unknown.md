# Trials in an outage leave at-most-once effects unknown

Status: open.

**Found by.** A model, testing from outside.

**How it showed.** Open. While a gateway answers 503 for its service, each node leaves one at-most-once effect unknown every 45 s,
unless `probe-path` is set.

**Cause.** Only a call shows that the service is back, and a gateway's 503 leaves that call in doubt.

**Why no fix exists.** Take a gateway that answers every request but a real call in the same way whether its service is up or down, as HAProxy does
when it routes one exact path. Compare a run in which the service returns with one in which it does not. Until the node sends an effect, it sees the same in both, so it does
the same in both. To deliver within 45 s in the first, it must send an effect every 45 s in the second, and each of those is in doubt. No repeat of an at-most-once effect is safe,
so none can serve as the trial. Only `probe-path`, or a `replies.retry` rule on a header of the gateway's, adds what the node lacks.

**Tried and failed.** With gaps that go on growing, an outage of five minutes left five unknown beyond the first ten, and none of the other 35 effects went within 50 s of its end.
A guessed `OPTIONS` probe [told up from down at 3 of 10 set-ups](../../decisions/effects/one-judge.md), and held effects for minutes at some of the others.

A longer gap only trades unknown effects for waiting. These are from one node in the engine's test group, with 100 effects. Each cell has the unknown effects, the ten that open the breaker included, and the wait after the service's return.

| Longest gap | Outage of 1 minute | 5 minutes | 30 minutes |
|---|---|---|---|
| 45 s, as now | 14, 39 s | 19, 24 s | 52, 9 s |
| 300 s | 14, 102 s | 15, 162 s | 20, 162 s |
| None | 14, 102 s | 15, 186 s | 17, 2,574 s |

The same trials fall on calls whose key a keyed destination's provider ignores, if no keyed call closes the breaker first. Such a destination cannot set `probe-path`.

**Test.** `AmbiguousServiceTest.anOutageBehindAGatewayLeavesNoMoreUnknownOnceTheBreakerIsOpen` is expected to fail.
