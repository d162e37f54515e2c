# What each way in costs

Status: latest.

`bin/larkfield ways` times one kind of request after another on five nodes, with instant services and 2 ms syncs, in an open
loop and with no audit. The CPU is all that the nodes used meanwhile, divided by the requests, so at these rates it is mostly
the fixed cost of syncs, rounds and wake-ups. Every figure here comes from a machine whose 32 cores other work kept full
(load average 60 or more), so compare rows and trust no single one.

One run of `ways --rate 10000 --duration 3`, with no failures:

| Request | Way | p50 ms | p99 ms | Node CPU µs |
|---|---|---|---|---|
| Order | Java client | 5.7 | 13.7 | 1,067 |
| Order | HTTP/1.1 at the primary | 6.0 | 15.8 | 1,195 |
| Order | HTTP/1.1, forwarded | 8.1 | 33.1 | 1,161 |
| Order | HTTP/2, forwarded | 7.6 | 15.8 | 971 |
| Order with `?wait=settled` | Java client | 35.5 | 56.7 | 1,099 |
| Order of ten times the size | Java client | 11.8 | 132 | 1,457 |
| Order of ten times the size | HTTP/1.1, forwarded | 20.8 | 280 | 1,582 |
| Read | Java client | 1.2 | 16.2 | 651 |
| Read | HTTP/1.1, forwarded | 1.6 | 10.8 | 676 |
| Read | HTTP/2, forwarded | 1.5 | 3.6 | 599 |

At 1,000 a second, on a later version, the medians in the same order were 4.6, 4.8, 5.0, 5.0, 28.6, 4.9, 5.4, 0.9, 1.2 and
1.1 ms. Forwarding and HTTP/1.1 cost little. A settled order waits for three commits and two rounds of calls.

## The worst gap: the tail of large orders

The first suspect was HTTP, but a profile of a node showed decompression and JSON at the top, and the collector's log showed
pauses of up to 200 ms. They came while the heap first grew, and several were mostly system time: first touches of new pages.
Two alternating runs each of `ways --rate 10000 --duration 4 --only large_order`, all five nodes together:

| Node options | Pauses over 40 ms | Longest pause | p99, Java client | p99, HTTP/1.1 forwarded |
|---|---|---|---|---|
| `-Xmx3g` | 101, 140 | 248, 197 ms | 659, 605 ms | 178, 58 ms |
| With `-Xms3g -XX:+AlwaysPreTouch` | 17, 14 | 72, 56 ms | 616, 545 ms | 101, 85 ms |

Touching the heap at start removes most long pauses, for 3 GB resident from the start. It did **not** close the gap: the
Java client's p99, which is measured first, 8 s into the load, stayed above 500 ms. With 10 s a way it was 252 ms,
against 77. The cause is not known, and the client itself is not ruled out. The next suspect is the checkpoint,
since in that profile a node allocated about 3 GB a second in bursts of a second, much of it unpacking entries.

## After the work on the peak

The gap has gone: at 10,000 a second a large order's p99 is 13 ms by the Java client, against 9 for a usual one.
[The figures of 1.0.0](figures-of-1.0.0.md#each-way-in) have the table. Nothing was aimed at it. Since the runs above, entries
came to lie in pages, a fold to reuse its buffers, and the collector changed, so the suspect was probably right.

The widest gap now is a read, at 2.6 ms on a busy node and 0.7 on a quiet one. That is the loops' beat, which a read
meets three or four times, and we leave it.

## With paced turns and aimed connections

One run of `ways --rate 10000 --duration 4` on 18 cores of a busy machine, with no failures:

| Request | Way | p50 ms | p99 ms | Node CPU µs |
|---|---|---|---|---|
| Order | Java client | 7.6 | 14.9 | 578 |
| Order | HTTP/1.1 at the primary | 9.9 | 16.3 | 690 |
| Order | HTTP/1.1, forwarded | 12.3 | 19.8 | 647 |
| Order | HTTP/2, forwarded | 9.2 | 19.1 | 612 |
| Order with `?wait=settled` | Java client | 42.5 | 56.4 | 591 |
| Order of ten times the size | Java client | 9.4 | 16.6 | 629 |
| Order of ten times the size | HTTP/1.1, forwarded | 14.5 | 25.2 | 805 |
| Read | Java client | 1.0 | 3.2 | 375 |
| Read | HTTP/1.1, forwarded | 2.8 | 7.3 | 274 |
| Read | HTTP/2, forwarded | 1.7 | 4.7 | 247 |

The widest gap is now HTTP/1.1, and it stays open. Each of its requests is a TCP message each way, so it costs a server 16 to 19 µs, against
6 to 7 for HTTP/2 in batches of four and 1.2 in batches of forty. It also cannot be [aimed](../../decisions/load/aimed-connections.md). Giving all such
connections to the first loop would save the hop while that loop holds every group. It was not built, because a pool that was opened at
a quiet time would stay there under load, with one loop's time and memory.

## TLS

At 30,000 orders a second, the nodes took 385 µs an order with TLS and 358 without, in two runs a minute apart on nearly the same
code. That is 1.08 times, against a limit of 1.3. The profile gives 23 µs to TLS itself, mostly for each record and not for each byte, and
the compilers took 17 more. The ratio will rise as the rest gets cheaper, and was not measured at peak.

BoringSSL was tried in place of the JDK's TLS ("Use BoringSSL for a node's TLS", reverted). A server's CPU in µs a request, between one
client loop and one server loop over five connections, in two runs each:

| Requests in a round | No TLS | JDK | BoringSSL |
|---|---|---|---|
| 10 of 300 bytes | 6.6, 8.6 | 10.2, 15.2 | 8.9, 13.0 |
| 200 of 300 bytes | 0.9, 1.2 | 1.2, 1.8 | 1.1, 1.5 |
| 40 of 4,000 bytes | 3.1, 4.1 | 7.3, 8.6 | 4.6, 6.1 |

It takes a third to two thirds off TLS's own cost, which would be about 3% of a node's. The JDK stays. A native library would need
its own security updates, and the proof that a rejected handshake sent nothing rests on how the JDK reports alerts.

## With the outbox, and with 50 destinations

These are single runs of `ways --rate 8000 --duration 3` on 16 quiet cores, with no failures, before and after [the beat](../../decisions/network/calls-on-a-beat.md) and other changes.
The compilers were still at work, so only the loops' time is given.

| Request | Way | p50 ms | p99 ms | Loops' µs | Before |
|---|---|---|---|---|---|
| Order | Java client, HTTP/2 | 9.1 | 14.4 | 294 | 305 |
| Order | HTTP/1.1 at the primary | 9.3 | 14.4 | 388 | 392 |
| Order | HTTP/1.1, forwarded | 10.7 | 17.0 | 425 | 434 |
| Order | HTTP/2, forwarded | 9.9 | 15.9 | 345 | 360 |
| Order with `?wait=settled` | Java client | 66.6 | 193 | 312 | 328 |
| Order of the built-in outbox, with six calls | Java client | 11.2 | 19.5 | 323 | 339 |
| Order of ten times the size | Java client | 15.5 | 24.6 | 425 | 527 |
| Order of ten times the size | HTTP/1.1, forwarded | 12.6 | 23.5 | 671 | 712 |
| Read | Java client | 0.3 | 1.3 | 337 | 345 |
| Read | HTTP/1.1, forwarded | 1.3 | 4.6 | 320 | 331 |
| Read | HTTP/2, forwarded | 1.1 | 3.9 | 264 | 266 |

A read looks as dear as an order because its loops are too idle to pace themselves, so nearly each has a round of its own. A settled order waits for three commits, and twice for
the lab's services to sync. Its median was 68 ms before, and its p99 84; the later run's tail was not traced.

**The worst gap was 50 destinations,** which doubled the cost of an outbox order. Each tick and each turn of a group visited every queue. Of 676 µs in a profile, the queues' ticks took 57,
and the searches for outcomes and for calls about 15. Turns now visit only queues that have work, and an idle queue's ticks slow to five a second.

| Loops' µs, with `--destinations 45 --duration 7` | Before | After |
|---|---|---|
| Order, which uses five of them: Java client | 439 | 413 |
| The same by HTTP/1.1 at the primary | 434 | 403 |
| By HTTP/1.1, forwarded | 576 | 454 |
| By HTTP/2, forwarded | 579 | 396 |
| Outbox order, whose calls go to any of the 45 | 660 | 440 |

These are single runs, and the second has the beat too. It does not have the batched control calls, and a destination's reports of status still cost about 5 µs.
