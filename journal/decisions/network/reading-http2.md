# Reading HTTP/2 in one array

Status: partly replaced by [HTTP/2 messages in place](messages-in-place.md).

## The problem

A node reads about 7.5 HTTP/2 messages for each order: the order, a quarter of a read, and 6.25 responses from services. Netty's
readers made a slice for each frame, a string and an array for each literal field, and a list for each block, and the shared
connection class kept an object for each stream. That last point also kept the sender from holding its calls in arrays.

## The decision

`FrameReader` copies input into one array for each thread, and reads DATA, HEADERS and CONTINUATION there. `HeaderDecoder` checks
and classifies a table's entry once, and makes one string of a literal value. `Http2Connection` knows
streams by their IDs, and keeps an object only for one that flow control holds back. A message is written in two copies.

Netty keeps what is rare: control frames, Huffman code and the contents of the static table. So no table of the standard is
written here. A client that uses Huffman code, as curl and nginx do, costs about what it did; that was not measured.

| Option | Why not |
|---|---|
| An array for each connection | 32 KiB times 10,000 connections, outside the memory budget, and cold |
| Reading from Netty's buffer in place | Each access checks bounds and a reference count. Not measured. |

## Measurements

One client loop and one server loop exchange 300-byte requests over five loopback connections, in rounds of 200. CPU of each
loop in µs a request, two runs each, with the three builds side by side on a busy machine:

| | Client | Server |
|---|---|---|
| Netty's readers | 1.37, 1.63 | 1.40, 1.60 |
| The new readers and writer | 1.27, 1.51 | 1.19, 1.26 |
| And the client's calls in slots | 1.14, 1.33 | 1.15, 1.32 |

So the readers gain about 7% at a client and 18% at a server, which is less than was guessed. In rounds of 20, both ends cost
5.8 to 7 µs: the size of a batch matters five times as much as the parser.

In profiles of five nodes at 30,000 orders a second, HTTP/2 for outside calls fell from 18.5 to 15.0 µs an order, of which about 7 is
the kernel's sending. The API's side did not fall (8.8 and 9.7). Single runs on that machine differ by more than this.

Three smaller changes followed from those profiles, and were not timed by themselves:

| Change | What the profile gave to it, in µs an order |
|---|---|
| `new String(bytes, charset)` is too large to inline; the deprecated Latin-1 constructor is not | 1.4 |
| Paths are matched without `String.split` | 0.9 |
| Output buffers of 16 KiB, which Netty recycles from a free list, in place of 32 | 2.3 for allocating and first touching them |

## Netty's readers, tried again

The hand-written readers are about 580 lines that parse the public port, so they were to go unless they gained 3 µs an order. The commit
"Read HTTP/2 frames and HPACK with Netty's readers" has Netty decode into the same flat list, and passes the same tests but one: Netty
fails only the stream of a padded frame that has no length of padding. `ExchangeCost` timed the two in turn on quiet cores. The figures
are medians in µs an exchange, and the ranges of the server's runs do not overlap.

| Round | Pairs of runs | Client, by hand / Netty | Server, by hand / Netty | An order, on the nodes | And in its services and client |
|---|---|---|---|---|---|
| 200 | 8 | 1.01 / 1.28 | 1.23 / 1.75 | 2.3 | 3.6 |
| 50 | 4 | 2.15 / 2.63 | 2.31 / 3.13 | 4.0 | 5.7 |

The nodes are the client of 6.25 exchanges an order and the server of 1.25, and the other processes the reverse. So both ends together
gain 6 to 10 µs, and the hand-written readers stay. For the nodes alone the gain is about at the bar. A profile shows no single cause:
Netty checks each access to its buffer, copies each literal into an array that is then copied into a string, and makes objects for each frame.

Five nodes could not settle it. One profile of each at 30,000 orders a second gave reading 6.1% and 6.8% of the loops' time, which is
about 1 µs an order, and the whole module 19% and 22%. Neither run held its rate, and the compilers were still busy.

Literal values used to stay in the block until they were asked for, but both ends copied every header at once, so that view is gone.
With that and the other merges in the module, four pairs of runs against `8faf95b` gave 1.07 µs for 1.05 at the client and 1.37 for 1.30
at the server. That is 0.2 µs an order on the nodes, and less than the runs differ among themselves.

## How it is checked

`FrameReaderTest` reads back what Netty's encoder wrote, cut at random and with padding, priorities and continuations. It also damages
that input, and compares each damaged block that is accepted with what Netty's decoder makes of it. `NginxTest` puts nginx between
the client and the server, and `TlsTest` runs the JDK's client.
