# How a call ends, and connections that go bad

Status: in force.

## The problem

Each protocol decided for itself whether a failed request might have been sent. HTTP/2 believed a refusal that followed the start of a
200, so an at-most-once effect acted eight times. It also took a reply that ended before its `content-length` for a whole one.
Three of the connection's own timers ended calls before their `timeout`: 3 s to connect, 10 s of silence, and 750 ms for a ping.
Netty's limit of 10 s on a handshake lay behind the first.

## One judge

Connections now report one of four things to `Exchange`: nothing was written, the server disowns the request, it was interrupted, or
the response ended. Only `Exchange` knows whether any of a response had come, and only it makes a failure.

A GOAWAY that disowns a stream which the server has answered is false, so it proves nothing about the other streams either. They stay
open. Failing only the answered ones as in doubt would have passed the first example, and sent the others again.

## Retire, do not close

A connection that makes no progress takes no more calls, and those that it has keep their timeouts.

| Sign | Retired after |
|---|---|
| No answer to a ping, and nothing else read | About 5 s |
| Flow control holds bodies back and lets no byte pass | 2 to 3 s |
| Calls are reset or time out | Three in a row. The next connection waits 20 ms, doubling to 1 s until a call is answered. |
| It allows no streams | At once. One that allows none from the start counts as still connecting. |

The Java client has other nodes to turn to, so it still drops a silent connection after 3 s, by `silenceTimeout`.

One case still ends calls early. A third party's call that has timed out must not arrive later, and only a reset of the whole connection
withdraws it. A connection in use is now pinged once a second, so a call has nearly always been shown to have arrived long before it
times out. The reset is left for a server that has answered no ping since the call was written. The kernel's count of unsent bytes would
be better proof, but Netty does not expose it.

## Slow handshakes

A handshake of 2.3 s made a call miss its window of 2 s, and its retry found the new connection idle for too long.

| Option | |
|---|---|
| Retry at once when a call was only late. | The retry must pass the breaker and the rate again, and may miss the connection's one second. Not built. |
| Keep a fresh connection ready. | It is usable for 1 s in every 3.3. Not built. |
| Let the deadline run from the latest confirmation of the view, not from the one before the call. | Chosen. The rule was always "within 2 s of a confirmation", and a busy destination asks for one twice a second. |

The call's timeout starts again at its first byte, or a call could be written with no time left and end in doubt for nothing. The next
primary already waits for the window and the timeout together.

An attempt to connect may take the whole `timeout`, but after 3 s another starts beside it, to the next address. Without that, an attempt
that began during a partition would sit in the kernel's growing pauses after the partition had healed.

The price is that an at-most-once call stays marked while it waits, so a fail-over in that time leaves it unknown. Such a call therefore
waits only for a server that has accepted the TCP connection. Otherwise it fails after 3 s as certainly not sent, as before.

## Calls that hang

The pool had 256 connections for each loop and URL, and 64 groups' hanging calls could fill it.

| Option | |
|---|---|
| Size the pool for every group's concurrency. | A short burst to a healthy provider would start thousands of handshakes, and nothing would bound the file descriptors. |
| Close the oldest hanging call. | It loses its timeout, and is in doubt. |
| Do not count a connection whose call is over 1 s old. | The pool grows by only 256 a second, and a new call waits behind the queue. |
| A call that has waited 250 ms gets a connection beyond the 256. | Chosen. All clients together may use a quarter of the process's descriptors so. |

These options were weighed, not measured. `PoolTest` has 700 calls hang over each protocol, and a new one is answered.

## Details at 2.0.0

- A connection that is not accepted within 3 s has carried nothing. When `timeout` ends, what has not been delivered is dropped; on Linux that holds even if the node is paused or dead.
- A third party's call never uses a connection that has been silent for 1 s, or for half of a shorter idle timeout, since the server might be closing it.
- While a host name does not resolve, its last addresses are used for up to a day. The next address is tried after 2 to 3 s of failed connections, silence or gateway errors.
- After a freeze, each event loop can send one write late: one at-most-once call, or up to 64 keyed ones.
