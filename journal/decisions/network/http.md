# One lean HTTP layer

Status: partly replaced by [Reading HTTP/2 in one array](reading-http2.md).

## The problem

An order makes 6.25 outside calls, each one HTTP request, so twice the peak is a million requests a second, paid for at both
ends. Payments take 300 ms at the median, so tens of thousands are open at once. Before the design, Netty's HTTP/1.1 codec
cost a sender 10.8 µs a call and its HTTP/2 frame listener 2.4 µs. Only the second fits.

A sender must also know whether a failed request *certainly* did not reach the service. For an `at-most-once` destination
that is the difference between a retry and a call to an operator.

## The decision

One module, `http`, serves the Java client, the node's API, the effect sender and the simulated services. Netty supplies
sockets, TLS, the HTTP/1.1 codec, and HTTP/2's frame and HPACK parsing. Written here: the stream table, flow control,
frame and HPACK writing, the connection pool and a timing wheel. Netty's `Http2ConnectionHandler` was not measured against it.
It spends buffers and promises on every frame, and has no notion of "certainly not sent".

A request is certainly not sent in four cases: it never left the queue; the connection never got the server's SETTINGS (no
request is written before them); its stream was refused with REFUSED_STREAM; or it lies above a GOAWAY's last stream.
Everything else is in doubt.

## Measurements

`experiments/http/CallCost.java`: 160-byte calls over loopback, CPU of one client loop and one server loop, in µs a call.
Three runs each, on 32 cores that other work kept busy (load average about 55).

| | Client | Server |
|---|---|---|
| 200,000/s in bursts of 100, 30,000 open; Netty's HPACK encoder and header map | 2.38 to 2.64 | 2.93 to 3.25 |
| The same with a fill-once table and a flat header list (chosen) | 2.25 to 2.54 | 2.11 to 2.43 |
| 40,000/s in bursts of 2, no linger | 16.4 to 17.8 | 11.8 to 12.7 |
| The same with at least 300 µs between writes | 10.6 to 12.1 | 6.8 to 8.1 |

The client's figure includes the timer that makes the bursts, which is much of it in the last two rows.

- Wake-ups and system calls matter more than parsing: a call costs five to seven times as much in twos as in hundreds. So the
  linger is a least time *between* writes, which batches a busy connection and leaves a quiet one alone.
- A profile put HPACK and header checks first, and the guess was that a simpler encoder would halve the client's cost. It
  saved 5% there, which is within the spread. The real gain, 27%, is at the server, which decodes the longer header list.
- Two smaller changes inside Netty's classes were tried in an earlier form of the benchmark and dropped. Indexing header names
  moved cost from one end to the other (client 2.2 to 2.4, server 3.5 to 3.0). Turning name checks off as well gave 2.6 and 2.9.

## What was assumed of Netty and HTTP/2, and how it was checked

| Assumption | Check |
|---|---|
| The frame reader survives a stream error, and drops all input after a connection error | Read in `DefaultHttp2FrameReader`; `Http2WireTest` |
| The HPACK decoder finishes a block, keeping its table in step, when a field is rejected | Read in `HpackDecoder`; `Http2WireTest` |
| The reader bounds floods of tiny CONTINUATION frames | Its limit of 16 is in the 4.2.21 jar |
| Our HPACK is valid, also when a peer shrinks the table | Random blocks read by Netty's decoder; the JDK's client in `ApiTest`; curl and `nghttp -c 0` by hand |
| Stream limits, both windows, GOAWAY, REFUSED_STREAM, silence | `Http2WireTest`, against a peer played frame by frame |
| A connection that runs out of stream IDs is replaced, and loses nothing | `Http2WireTest` starts five IDs from the end. At 100,000 calls/s that comes every three hours |
| A client checks the server's name, and sends nothing if it is wrong | `TlsTest` |

Netty's and the JDK's URL decoders were not used for keys: they replace bad UTF-8, which would merge two customers.

Netty's frame and HPACK readers were later replaced for messages: see [reading HTTP/2](reading-http2.md).

## Known limits

- At first the server [did not limit stream resets](../../bugs/network/resets-and-unfinished-heads-are-free.md). The node's own queues bound the work that they cause.
- Header names are not checked against RFC 9113's rules; values are, for line breaks and NUL.
