# HTTP/2 messages in place

Status: in force.

## The problem

An order is 1.25 requests in and 6.25 calls out. At the peak the nodes spent 37 µs an order on HTTP, TLS and sockets, and the aim was 26.
Each message made a list of headers, an object and a string for each literal field, a body and its holder. A profile's samples gathered wherever a new array was first read.

**The aim is missed: it is about 31.** What is left is the kernel, TLS, and code that is cold because each turn runs it only a few times.

## The change

| Part | Before | Now |
|---|---|---|
| A message whose head and body lie in one read | Two events, a list, a holder and copies | One offer, `onWhole`. Anything else, and anything to be refused, goes the old way, so no rule is written twice. |
| A literal header | A field and a string | A `LentText` that points into the frame |
| A request | A new object with its own arrays | An object that may be used again, with parts of any arrays as its target and body |
| Frames | Netty's pooled direct buffers | The arrays of its pooled heap buffers, written without its checks |
| Timeouts | A clock reading for each call, and a sorted list of all open calls at each ring | One reading for each dispatch, and a search of one array of longs |
| A server's streams | A hash map | A ring, from which slow streams move to a map |
| Huffman code | A whole decoder of Netty's for each string | A table of 256 entries |
| Half a TLS record | A new array at nearly every large read | A pooled buffer |

A timeout now starts at the dispatch, so up to one beat later than before. It still never ends early.

## What it gained

These are µs an order on five nodes, from one profile of the headline at 80,000 a second before and one after. The second build has other changes too, among them
[calls in slots](../effects/straight-path.md) and the [native cipher](a-native-cipher.md), and the host was not the same. The first six rows leave out TLS and the kernel.

| | Before | After |
|---|---|---|
| Writing calls | 6.7 | 5.0 |
| Reading their replies | 4.6 | 3.6 |
| Searching for timeouts | 0.9 | 0.1 |
| Requests, up to the group's queue | 4.6 | 4.2 |
| Answers | 2.5 | 1.6 |
| TLS | 7.3 | 7.1 |
| The kernel's sockets | 10.7 | 9.8 |
| **All** | **37.3** | **31.4** |

Two later changes were not timed. That profile gave 0.7 µs to looking up the same token again, and 0.6 to the first reading of a call's idempotency key.

Allocation can be counted exactly. These are bytes for a call of 300 bytes over TLS, in rounds of 80 or 100.

| | Client | Server |
|---|---|---|
| Before, with requests and responses as objects | 545 | 905 |
| Messages read in place, and then copied for the same callers | 496 | 790 |
| And pooled ends of records, with one read for a round | 497 | 762 |
| **Callers that use the message where it lies** | **61** | **221** |

The last row is `HttpCountsTest`, in which the compiler removes fewer objects. What is left at the client is the JDK's TLS and Netty's promises.

**Callers that still want objects gained no time that could be shown.** Side by side on a busy machine, in three runs, a call took them 2.9 to 3.5 µs before and 2.5 to 3.1 after, and 1.5 to 2.7 against 2.3 without TLS.
Bodies of 200 KB took 540 to 660 µs before and 490 to 650 after, and HTTP/1.1 took 110 to 160 against 75 to 95. Without TLS, six more pairs gave such a body's client 184 to 305 µs before and 211 to 300 after, and its server 189 to 326 and 181 to 278.
A frame is now copied once more on its way to a plain socket. In profiles that is 3% of the client's time there, and **the one place that got slower**. A body of announced length allocates 475 KB in place of 794.

`bin/larkfield ways` had no failure. Orders cost the loops 2,303 µs before and 2,253 after, and reads 906 and 1,213. Those are single runs at 1,000 a second, where nearly all of the cost is fixed, and the machine's other cores were overloaded.
Two more runs of each, in turn, gave reads 1,880 and 1,763 before and 1,786 and 1,266 after, and large orders 3,240 and 3,340 against 3,236 and 2,820. So it shows no change either way.

## System calls

A library that counts calls was preloaded into a run at 16,000 orders a second on 16 groups. A node has as many turns there as at the peak, so the peak's counts are lower.

| An order | Writes | Reads | Waits for sockets |
|---|---|---|---|
| Nodes | 1.20 | 1.05 | 0.66 |
| Services | 0.19 | 0.14 | 0.07 |
| Load | 0.21 | 0.12 | 0.12 |

Of the nodes' time in writes, 58% is for other nodes, 21% for calls and 20% for answers. A call's write already carries dozens, and fewer writes of the other two would lengthen the wait.
So only one cut was made: a server reads an HTTP/2 connection 64 KB at a time, and not 16, while its loop has time to spare. It was not counted by itself.

## Wrong guesses, and what was not built

| | |
|---|---|
| That copies matter | All of an order's 10 KB pass through the first two caches in about 0.3 µs. So frames are not parsed in TLS's own array, which would save one copy. |
| A pool of 32 arrays for each thread | It was in the profile above. A server with more connections than that in one turn, or TLS 1.2, would have made 16 KB of garbage for each write. "Take frames' arrays from Netty's pool" removed it. |
| Calls as slots of longs in the client | Deadlines, held requests, GOAWAY and HTTP/1.1 would each need a second form. An object costs one cache miss, as a slot does. |
| Encoding a call when it is made, while its body is warm | It could then no longer be called off, or be known not to have been sent. |
| A node's routes that read a request in place | The body, the key and the names must be copied anyway, which leaves 150 bytes. |
| A lease in the table of headers | The table never evicts. It would save 190 bytes an order on the wire, or about 0.15 µs. |

The lab's services send no Huffman code, so the headline does not show that change. Most other servers do, and it was not timed. `HuffmanTest` compares it with Netty's on random bytes.
