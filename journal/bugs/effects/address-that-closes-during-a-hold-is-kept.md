# An address that closed each new connection was kept again

Status: fixed.

**Found by** the script of [the earlier bug](address-that-drops-calls-is-kept.md), which a model ran again. No release had it.

**How it showed.** A TLS terminator whose service was down finished each handshake and closed. The name's healthy address got no call in a minute, in 5 runs of 8. `b3d71c79` passed both of its runs. Meanwhile the node connected again with no pause: in a test without TLS, over 14,000 times in 4 s.

**Cause.** A call now waits beside a new connection for [a round trip to a majority](../../decisions/effects/fresh-clocks.md). The close came during that wait, so the connection had opened and no request had gone unanswered. Those were the only two things that counted against an address. The call went back to the queue, and got another connection to the same address. Runs passed only when a close happened to come before or after the wait.

The earlier test still passed, since its requests are never held.

**Fix.** A connection that closes unused, after a request has waited beside it, counts as an unanswered request and begins the usual pause.

| Option | Verdict |
|---|---|
| Count every connection that closes unused | Rejected by reading. A burst leaves spare connections, and their idle ends would delay healthy calls. |
| Fail the held call as unsent | Rejected by reading. A provider with a short idle limit would open its breaker, though the next connection usually works. |
| **Count only those beside which a request has waited** | The script passed 5 runs of 5, beside 2 of 5 without it. |

**Cost.** A group that has lost its majority holds its calls in vain, so it may move to the name's next address, and pause for up to 1 s before it connects again.

**Test.** `AddressesTest.anAddressThatClosesWhileARequestIsHeldIsLeft` and `aServerThatClosesWhileARequestIsHeldIsNotFloodedWithConnections`, over both protocols. All four failed before. A first version timed the hold, and passed on the old code by the same luck as the script. The hold now ends only when the server has closed.

## A server that goes away at once

A second reader, a model, found one more way in. An HTTP/2 server that is draining may send GOAWAY together with its settings. The connection then opens and closes within one read, before any call can be held or written. The client connected again with no pause, and never tried the name's healthy address in 30 s.

An HTTP/2 connection is opened only for a request that waits, so it now counts as awaited from its opening. Over HTTP/1.1 a burst opens spare connections, and those still do not count.

`AddressesTest.anAddressThatGoesAwayAtOnceIsLeftAfterFewConnections` failed before.
