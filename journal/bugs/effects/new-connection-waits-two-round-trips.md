# A provider that closed idle connections soon got no calls from a distant group

Status: fixed.

**Found by** a model that tested [the rule of fresh answers](../../decisions/effects/fresh-clocks.md) on real nodes. No release had it.

**How it showed.** Three members were 70 ms apart, and a provider closed any connection that was idle for 100 ms. Of 40 calls, 14 had not arrived after 25 s, and the nodes had opened 2,371 connections. `b3d71c79` made all 40, each within 0.25 s, on 34 connections.

**Cause.** A call needs a round that began after its connection opened, and only one round was timed at once. A connection that opened during a round waited for the rest of that one, and then for its own. That repeated itself: each answer freed the waiting calls, their connections had closed, and the new ones opened just after another call had begun the next round.

| Option | Result |
|---|---|
| Let a connection be idle for longer before its first call | No help when the server closes it, and more calls would cross with that close |
| Time the newest round in place of the open one | A steady flow of connections would let no round end |
| **Time each round that a caller needs, and count their echoes in order** | A wait of one round trip, which is the least that the rule allows |

Calls of 40 that arrived within 25 s, and the longest wait of those, in single runs on a busy machine:

| Members apart | Provider | `b3d71c79` | One round at a time | Now |
|---|---|---|---|---|
| 70 ms | Closes after 100 ms of idleness | 40; 0.25 s | 26 | 40; 0.48 s |
| 600 ms | Keeps connections | 40; 1.5 s | 37 | 40; 2.1 s |
| 600 ms | Closes after each reply | 40; 1.5 s | 19 | 40; 2.2 s |
| 600 ms | HTTP/2, one request on each connection | 40; 6.4 s | 3 | 40; 22 s |
| 600 ms | Closes after 100 ms of idleness | 40; 1.5 s | 0 | 0 |

**What is left.** The last row is the rule itself: no connection outlives a round. By reading, a group whose rounds take over 0.5 s also gets no new HTTP/1.1 connection to a server that has announced or shown an idle limit of 1 s or less.

**Test.** `TimedRoundsTest.aConnectionThatOpensWhileARoundIsUnderWayWaitsOnlyOneRoundTrip`.
