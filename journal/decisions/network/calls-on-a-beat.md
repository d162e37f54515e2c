# Calls on a beat

Status: in force.

## The problem

Sockets, TLS, HTTP and the making and judging of calls took 86 of the loops' 220 µs an order. The aim was half of that. **It is missed: they now take 78.**

Figures are µs an order on five nodes, from profiles of the headline at 35,000 orders a second on 32 groups and 16 cores. There was one run of each build, both with clean audits.
Handlers and seals took 115 µs in both, so the hosts were about equally fast.

| | Before | After | A limit, estimated |
|---|---|---|---|
| Starting 6.25 calls | 8.4 | 7.1 | 2 |
| Writing them | 13.9 | 11.2 | 5 |
| Parsing their replies | 7.5 | 6.1 | 2 |
| Judging them | 5.3 | 5.5 | 2 |
| Requests, from TLS to the queue | 10.9 | 8.2 | 3 |
| Answers | 5.7 | 4.3 | 2 |
| Frames to other nodes | 12.4 | 13.0 | 7 |
| Reading every socket, and TLS of replies and frames | 19.3 | 20.3 | 9 |
| Sleeping | 2.9 | 2.7 | 3 |
| **All** | **86.3** | **78.3** | **35** |

A limit is the measured time of the kernel and of AES, and one to three cache misses for each step of a message. Of the 86 µs, the kernel had 21, AES 4, the rest of the JDK's TLS 9,
Netty 17 and Semel 36. On this host a chain of pointers took 7 ns a step within 1 MB, and 131 ns within 8 MB. Reading a clock took 43 ns.

## The wrong guess: too many connections

We expected each write to carry only a few calls. These are the sockets' own counts for an order, with two loops in use on each node, before the beat and with [the load's longer step](../testing/cheaper-lab.md#a-fourth-attempt).
A write is one TLS record for each 16 KB.

| | Busy connections | Writes | Packets | Bytes |
|---|---|---|---|---|
| Requests | 10 | 0.14 | 0.14 | 593 |
| Answers | 10 | 0.05 | 0.10 | 242 |
| Between nodes | 40 | 0.35 | 0.60 | 3,373 |
| Calls | 50 | 0.22 | 0.26 | 2,251 |
| Replies | 50 | 0.29 | 0.29 | 261 |

A write already had 28 calls. One connection for all of a node's loops could save at most half of the 6 µs that those writes take, and every call would change threads twice. It was not built.

## The beat

Each connection had a linger of its own, so some connection was written in nearly every turn, and some replies were read. All that code started cold each time.
A busy loop now does both in one turn of eight. It leaves a waiting socket's event alone, and epoll reports it again, so waiting costs no system call.

Settings took turns within one run, for 14 s each:

| | Loops' µs an order | Median wait, ms |
|---|---|---|
| As before | 209.0 ± 3.5 | 16.2 |
| Calls start at each commit, and not in turns at the end of the loop's | 207.6 ± 4.1 | 16.5 |
| Written in one turn of eight | 205.4 ± 4.8 | 15.6 |
| **Written and read in one of eight** | **198.0 ± 4.4** | 16.4 |
| Also started only then | 199.1 ± 5.2 | 15.6 |
| Written and read in one of three | 213.3 ± 6.6 | 16.6 |
| Clients are read only in turns that seal | 212.0 ± 6.2 | 15.5 |

The gain is 5%, at two standard errors; the next row agrees with it. Making calls in turns, which had never been priced, costs nothing that this can show.

**The price is dispatch.** A call waits up to 16 ms, and a follow-on twice that. The median dispatch was 8 ms above the median wait, and is now 15 above it.
At the full peak its p99 was 160 and 209 ms beside waits of 70 and 91, where `8ebad482` had 165 beside 134. If dispatch alone keeps a rate from being held, lower `INTERVALS_A_BEAT` first.

| What does not wait | Why |
|---|---|
| A loop that is under 37% busy | It hardly sleeps, and would spin on the waiting sockets |
| Control calls | A new view waits for them |
| At-most-once calls | A crash makes an unknown effect of each that waits |
| A destination whose `concurrency` is under 1,024 | Four calls to a quick service would make 125 a second |
| A connection with no free stream, a body that flow control holds, or 48 KB in one read | The wait would limit its throughput |
| Any call for a second after a `?wait=settled` | That client would wait up to four beats longer |

## Smaller changes

They were not timed apart from the beat. Each figure is the difference between the two profiles in the methods that it concerns.

| | Gain |
|---|---|
| The bodies of a write are fetched in one loop | 0.7 |
| So are the rows of marked effects | 0.4 |
| A reply's exchange is fetched whole | 0.4 |
| A deadline reads each clock once | 0.3 |
| Rows are fetched before replies are judged | None; removed by "Fetch no rows before replies are judged" |

## What failed, or was not built

| | |
|---|---|
| `-XX:MaxVectorSize=16` | Samples gather on the first reading of a new array, so we blamed masked stores. A primary on one thread gained 5% and then 1%, and a service nothing. |
| `-XX:+ZeroTLAB`, with small buffers | 8% dearer on a primary, and 4% on a service |
| No loop unrolling; prefetching allocations further ahead | Nothing |
| "Check a literal header's bytes where they lie" | A service's call took 4.43 µs against 4.51, which is noise. The samples moved to the next method. |
| A TLS handler of our own for the records | Netty's takes 5.5 µs, and ours would keep about 2. That is too little for code on which security rests. |
| One connection for both directions between two nodes | It would save the bare acknowledgements, about 3 µs. The detection of restored machines rests on who dials. |

## At the full peak

`8ebad482` and `7a8a7df8` took turns on one 32-core machine, for 30 s each with clean audits. The second has many other changes. The host starved the first two runs of the one, and the second of the other.

| | Nodes | Loops | The lab | p99 wait, ms |
|---|---|---|---|---|
| `8ebad482` | 259, 247, 244 | 190, 189, 193 | 76, 76, 70 | 2,236, 2,048, 134 |
| `7a8a7df8` | 226, 229, 233 | 180, 175, 185 | 61, 63, 64 | 70, 290, 91 |
