# A flood must not starve health checks

Status: in force.

## The problem

The [memory budget](memory-budget.md) kept a flooded node alive, but `/healthz` on a new connection went unanswered for as long
as the flood lasted. A load balancer would take the node for dead. Peers' sockets share the same loops, and waited too.

## What was wrong, in the order in which it was found

1. **A turn had no bound.** Netty reads every ready socket in each turn, up to 1 MiB from each. Now, once a turn's input has
   taken 50 ms, a connection that brings 2 KiB or more stops being read and joins a queue, which gets 25 ms of each later turn.
   The signal is time and not bytes, since the cost of a byte varies a hundredfold. The bound is above the delay at which a node refuses
   requests, so an ordinary overload still gets 429 and does not hide in the sockets.
2. **One read was too much.** 64 KiB hold 500 small requests. Reads are now 16 KiB, and 2 KiB once the turn's time is over.
3. **A connection's last read says little about its next,** because a large request is cheap until its final piece. `FloodTest` caught
   this. The queue now goes by the dearest recent read. Scaling that by the read's size overestimated eightfold, and starved the queue.
4. **The listener accepted one connection in a turn,** although it was set to 64. Under epoll, Netty compares the new descriptor's
   number with the 1 that it "attempted to read", and concludes that nothing more is waiting. This was the main cause, and the last to be
   found: after the first three changes a log showed turns of 20 to 200 ms, while checks still waited over 5 s.

TLS handshakes also left the loops, for one thread of their own. That was not measured.

| Not chosen | Why |
|---|---|
| A thread that accepts connections and answers health checks | At the connection limit it would wait for the loops to evict someone anyway. Peers and other clients would still starve. |
| Keeping input unread in memory until its turn comes | Up to 10,000 buffers outside the memory budget |

## Results

Five cold nodes with 1 GB heaps and two loops each, on 18 cores. One node is flooded for 7 or 8 s, while another process asks it for
`/healthz` on new connections. One run each. The table counts the answers that came within 1 s.

| Flood | Before | With change 1 alone | With all four | Median and longest wait with all four |
|---|---|---|---|---|
| 50 HTTP/2 connections that send reads without pause | 15 of 18 | 27 of 28 | 20 of 20 | 5 ms, 15 ms |
| 5,000 connections that send 256 KiB commands without pause | 0 of 5 | 1 of 6 | 20 of 20 | 130 ms, 264 ms |
| 120 connections that send `?wait=settled` without pause | 0 of 5 | 0 of 5 | 20 of 20 | 110 ms, 923 ms |
| 9,000 slow bodies; 10,100 idle connections | | | 20 of 20 each | 3 ms, 32 ms |

With the nodes on cores that other work had overloaded tenfold, every check was still answered, but some took up to 4.7 s.

## Details at 2.0.0

One connection can use at most half of the memory for requests and answers. A quarter is kept for requests of up to 4 KiB that do not wait for their effects. `GET /healthz` is exempt on a connection with no other request open.

| Case | The client gets |
|---|---|
| A request, or a query's answer of over 4 KiB, does not fit | 429 |
| A command's answer of over 4 KiB does not fit | 503 with `"applied":"maybe"` |
| Memory is short, and a request has been arriving for 2 to 3 s | 429 |
| Memory is short, and a head of over 4 KiB is unfinished | A reset of its connection, unless that has a request in hand |
| Memory is short, and an answer has been unread for 2 to 3 s, or the client does not read its refusals | A reset of its stream or connection |
| A connection resets over 4,096 streams in a second | `GOAWAY`. Its open requests are still answered. |
| An HTTP/2 head is over 72 KiB, with 32 bytes added for each field | The end of its connection |
| There are too many connections | An idle one gets 429 or `GOAWAY`. If none is idle, the newcomer gets 429. |

After a refusal that ends an HTTP/1.1 connection, or once a client has closed its sending half, the client has 5 s to get its answers.
