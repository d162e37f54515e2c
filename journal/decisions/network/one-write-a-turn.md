# One write a turn for a third party's calls

Status: replaced by [A call as two objects](a-call-as-two-objects.md).

## The problem

A call with a deadline could not linger in HTTP/2's buffer, so each had a write of its own, and a `getsockopt` to see whether the
server had closed. Each reply was also parsed into a tree. A profile of `bench --third-party` showed these as its largest extra costs.

## Options

| Option | |
|---|---|
| Encode at once, and check the clocks when the buffer is flushed. | Not built. Header compression has state, so every late call would cost the connection. |
| Keep calls unencoded until the turn's tasks run, and check each as it is encoded. | Not enough. A pause while the last is encoded would send all the others late. |
| The same, and before the write check only that the first call's `timeout` has not ended. | Not built. A call could leave with no time left for the provider to work in. |
| The same, and before the write ask every deadline again, until both clocks show that the asking was not paused. | Chosen. It costs 0.6 µs an order. |

If the second look finds a late call, the connection is reset. The batch is certainly not sent, and earlier unanswered calls are in doubt.
That takes a deadline that passes within the microseconds of a batch, or a pause there.

Netty finishes a write that met a full socket whenever there is room, even on waking from a pause. That could send one call late, and
would now have been 64. The loop therefore looks at such a write's timeouts after each wait, before it serves any socket. A pause between the last
look and the system call remains, as the manual says. `BatchTest` fails if the repeated asking or the look after the wait is taken out.

We first let every error close the connection in a later task, which needs no flag. `TlsTest` showed that the close then overtook its cause.

## Figures

`testing/profile --third-party --rate 15000 --duration 46 --sync-delay 2ms`, three runs each, on 16 cores of a busy machine. µs an order:

| | Before | After |
|---|---|---|
| `flushAtOnce` | 16.6, 17.5, 16.7 | 5.7, 6.6, 6.6 |
| `IdleTime.isStale` | 3.8, 4.0, 3.5 | 1.6, 2.1, 1.9 |
| `ReplyRules.read` | 5.9, 9.1, 6.6 | 1.9, 2.7, 2.8 |
| The nodes in all | 405, 515, 479 | 451, 518, 546 |
| The lab, in the same runs | 106, 128, 118 | 113, 125, 134 |

**The three methods save about 17 µs, but the totals show no gain: they were higher in each pair.** Code that had not changed, such as the
handlers and the log writer, moved by as much, so we suspect the host. That is not proved, and needs a quiet machine.
The fenced reference took 476 and 455.

`ExchangeCost N 2 deadlines` gives the client's µs a call, in two runs each:

| Calls in a turn, for each connection | Before | After |
|---|---|---|
| 1 | 16.3, 18.4 | 20.3, 22.1 |
| 4 | 15.3, 14.9 | 5.3, 5.5 |
| 40 | 10.9, 10.2 | 1.4, 2.1 |

A lone call is dearer there. The unchanged server rose by as much, and we did not find out why. HTTP/1.1, a third party's default, has one
call on a connection, and gains only from the replies.

On the fenced path, `Exchange.isAsAnnounced` had 0.2 µs in these profiles, all of `Headers.indexOf` 2.2, and `effectReply` 1.5. We left them.

## The default concurrency stays at 64

With 64 groups it allows 3,584 calls in flight, or about 9,000 a second at 400 ms. Stripe documents a limit of 100 a second for a live account.
A higher default would help only those who have agreed on far more with their provider. Everyone else would pay during a provider's hang: 13 groups
on a node already hold up to 832 HTTP/1.1 connections to it, and each of those calls ends in doubt. The manual's sizing section gives the formula.

## The shared write was reverted

"Send a turn's calls to a third party in one write" is the loser. It added 140 lines, the totals showed no gain, and it let a pause send 64 calls late where it
can send one. Only the cheaper reading of replies stayed.

## Keyed calls share a write again

The totals above were wrong: whole runs could not resolve the gain. With settings that take turns in one run, a shared write took the loops from
282.1 ± 3.0 µs an order to 266.2 ± 4.2, or 5.6% less. The set-up is that of [sealing less often](../load/sealing-less-often.md). In its profile, the separate writes took 7% of the loops.

| Option | Verdict |
|---|---|
| Share for every third party | A late at-most-once call may follow an operator's decision, so their number should stay at one. |
| Send all but each call's last byte together | Each last byte still needs a write of its own. |
| Share only where calls have idempotency keys | Chosen. The provider recognises a late call, unless the pause outlasts both the key and the connection. One call was exposed to that, and now up to 64 are. |

It takes about 30 lines this time. Each deadline is asked about once, and again only if 2 ms have passed since the first was.
`DeadlineTest.aPauseWhileASharedWriteIsEncodedHasItsEarlierDeadlinesAskedAboutAgain` covers that.
