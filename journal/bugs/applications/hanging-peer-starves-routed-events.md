# Beside a paused node, ignored events shut out those with a route

Status: fixed.

**Found by** a model, flooding the webhooks' port of three and of five real nodes.

**How it showed.** A provider sends 300 events a second, of which one in twenty has a route. While one other node was paused, 62 of those 75 got 429 in five seconds, and it went on for as long as the pause. A machine that is switched off would do the same.

**Cause.** [Every round of questions](unrouted-event-is-lost-in-a-roll.md) waited a second for that node. Ignored events waited for up to two rounds, and 250 of them held all of the port's memory.

**Fix.** A node that has neither answered nor refused its last question is still asked, one question at a time, but no round waits for it. It counts as silent, as it did after the wait. In the same run, 11 of the 75 got 429, and an ignored event's median wait fell from 1.9 s to 11 ms. The first round still waits its second.

| Option | Verdict |
|---|---|
| Let only so many ignored events wait | The rest get 503 for as long as the node is away, and providers turn off an endpoint that keeps failing. |
| End a round at a majority | A node that has just started with a new route is the slowest, and would be passed over. |

**Cost.** A node that hung and returns with a new route counts from its first answer, and no event waits for that answer.

**Test.** `PeerRoutesTest.aNodeThatHangsDelaysOneRoundAndIsHeardWhenItReturns`.
