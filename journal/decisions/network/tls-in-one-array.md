# TLS in one array

Status: in force.

## The problem

A profile of the headline at 33,000 orders a second, on 32 groups and 16 cores, gave these µs an order on five nodes, of 308 in all.

| Layer | Cost | Floor, estimated | The floor is |
|---|---|---|---|
| TLS, with its buffers | 20 | 2 | AES-GCM for 10 KB, and one copy |
| The rest of Netty | 18 | 2 | 1.2 reads and writes |
| The kernel's sockets and epoll | 28 | 20 | The same system calls; only fewer frames would lower it |
| The outbox | 21 | 5 | Six cache misses for each of 6.25 calls |
| HTTP/2, the sender and the API | 18 | 5 | Three misses for each of 15 messages |

TLS was furthest above its floor. [An earlier estimate](calls-on-a-beat.md) counted only Netty's handler, and found too little to gain. It missed that the JDK's cipher
is slow on the direct buffers that Netty gives it, and that each record passes through three pooled buffers, all of them out of the cache.

## The change

`TlsHandler` extends Netty's. Once a TLS 1.3 connection for HTTP/2 or between nodes is established, it gives the JDK's engine one array for each thread, and puts the plain text
back into the buffer that was read. `ThreadBuffer` is the one direct buffer that a thread reads into, and another that it writes from. The engine still checks every record, and Netty keeps handshakes, closes, TLS 1.2 and HTTP/1.1.

The two ways took turns, a second each, in one run that was sampled throughout. The host took 11% of its cores, and it was overloaded.

| µs an order | Netty's | Ours |
|---|---|---|
| Decrypting, by samples | 22.0 | 12.3 |
| The loops in all | 221.3 ± 6.6 | 214.0 ± 4.9 |

The switch was made at a connection's next read, so links to other nodes wrote in the new way under both settings, and both had the shared read buffer. Those two gains were not measured.

## What failed, or was not built

| | |
|---|---|
| Taking only "underflow" for an unfinished record | The engine looks at the room for the text first, and says "overflow". `TlsHandlerTest` found it. |
| Leaving the answer to a key update for the next write | A peer that only asks would fill the engine's queue. It is sent at once. |
| A record layer of our own, or the kernel's | The JDK gives out no traffic keys. |
| Delayed TCP acknowledgements between nodes | At most 2 µs. The probes that they provoke would count as retransmissions, by which nodes judge their links. |

## The outbox

Its profile is flat, and **the aim of a third less is missed.** These were the only costs that were needless. The figures are their samples before; the gains were not timed.

| | µs an order |
|---|---|
| Each fenced call searched its cold row to see whether a full restart covers it, which it never does | 1.1 |
| Judging and closing read the row for what the effect's object can tell | 1.0 |
| Each 503 was parsed as JSON, and each refusal through a new decoder | Part of 1.6 |

Nor did it become smaller. No method of it is unused, and deadlines, cancelling and chosen keys alone have added 1,100 lines. Fewer lines would take fewer behaviours, or a shared object to reach through.
