# Serving a request on its group's loop

Status: in force.

## The problem

A connection belonged to whichever loop had accepted it. Most requests therefore crossed to their group's loop and back, and each
crossing could wake a thread, which costs about 35 µs. Nodes have one public port, often behind a proxy, and groups move between loops.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| A port for each loop | More to configure and to open in firewalls, and the number of loops would become public |
| Connect until one connection has landed on each loop | Several handshakes for each loop, and again at each reconnection |
| A preamble before TLS | No proxy would pass it |
| The server moves a connection to where most of its requests go | It would have to move open streams and their memory, and one connection serves groups on every loop |
| **The client names a loop in its first HTTP/2 settings** | |

Every HTTP/2 peer must ignore a setting that it does not know. When the server reads this one, nothing has been sent or counted for
the connection, so Netty can register it with another loop, after the TLS handshake if there is one.

The client needs no map of loops. A reply that needed a hop names the right loop in a header, and the group's later requests use
that connection. A group that moves costs one round trip's worth of hops. Forwarding nodes use the same code. Other clients' connections
are still dealt out in turn, because parsing HTTP/1.1 for all of them would fill one loop.

The price is a connection for each loop and node from each client thread, which is up to three times as many.

## What it gains

`GatewayTest` shows that only a group's first requests hop. One run each, in turn, at 50,000 orders a second on 18 cores of a busy machine:

| Client | Loops, µs an order | All threads | Median wait | p99 |
|---|---|---|---|---|
| Sends everything to the first loop | 147.5 | 228 | 16.1 ms | 40 ms |
| Follows the header | 138.9 | 228 | 15.2 ms | 408 ms |

The loops' gain is 6% at most, and the totals are equal. The second run had a stall of 2 s, whose cause was not traced, and 13 µs more
in the compilers. The gain is smaller than was expected, because under paced turns a hop seldom wakes a thread. It waits for the next turn instead.

In one run of `bin/larkfield ways --rate 10000`, an order's median was 7.6 ms through the Java client, and 9.9 ms over HTTP/1.1 at the
primary, which hops. HTTP/1.1's own cost is in that difference too. Before either change the two were equal.
