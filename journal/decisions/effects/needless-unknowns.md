# Effects that became unknown for no reason

Status: partly replaced by [One judge of a destination](one-judge.md).

An at-most-once call that breaks after it was written is unknown, and costs an operator's time. Three
causes of that were the client's own doing. The rule for every cure: a call counts as never sent only
if it was not written, or if the server has proved that it did not read it.

## Connections that are stale or about to close

The client reused a connection for 3 s, believing that no common server closes sooner than 5 s.
Gunicorn closes after 2 s, so a call that started just then crossed with the close.

| Option | |
|---|---|
| Send again when a reused connection closes before the first byte of a reply, as browsers do. | No. A server that acts and then crashes looks the same. |
| A new connection for every call. | No race, but a TLS handshake for each call at any rate. |
| Reuse only while the server's timeout is far off. | Chosen. At worst it costs each connection a handshake a second, unless the server closes sooner. |

The limit is 1 s, or half of a shorter timeout that the server announces or has been seen to use. It
is checked by both clocks when a call is about to be written, since a timer comes too late after a
pause. On Linux `TCP_INFO` also shows a close that the loop has not read yet. With a server 50 ms away
that closes after 2 s, none of six calls aimed at the close became unknown.

HTTP/2 uses the same check, counted from the last read, in place of a ping: a ping costs a round trip
too, and says nothing about a close that is about to come. The silent connection finishes its calls.

## A rejected client certificate

In TLS 1.3 the client's handshake ends before the server has seen its certificate, so HTTP/1.1 wrote
the call and then met the rejection. HTTP/2 already waited for the server's settings.

The alert is proof, but is not enough: in the test with a long body, the write failed with a reset
before the alert was read. Some servers send no alert at all. Waiting for a session ticket fails with
servers that send none. So when a server has asked for a certificate, a new connection waits as long
as its handshake took and 50 ms more, 500 ms at most. An alert that comes later still counts as proof.
A server that is slower than that and sends no alert leaves the call in doubt.

## Probes of a service that is down

[One judge](one-judge.md) has replaced this probe. The breaker's probes were real effects, so a gateway's 503 cost one unknown effect every 30 s.

| Option | |
|---|---|
| Count 503 as never sent. | No. A gateway can answer so after it has passed the call on. |
| Probe with a connection, or with `OPTIONS *`. | The gateway answers these itself. |
| `OPTIONS` on the destination's own URL. | A webhook that ignores the method would act. |
| `OPTIONS` on a path below it, without credentials. | Chosen. It is routed like the effects, and a live service answers 404 or 401. |

The probe only ever holds a call back, and what is held back was not written. A gateway may answer 503
to any path that it does not know, so one effect in five minutes goes without a probe. The run that
starts the probes is the breaker's ten. A shorter one would save effects, but the breaker would then
never open and its alert would not fire.

## Addresses

A connection kept its address for as long as it lived, and only a name's first address was tried. A
maximum age for connections would follow a name too, but reconnects for nothing and gives up a working
connection while DNS is down. So the name is looked up every 2 s, and only connections to addresses
that have gone are retired. Addresses are tried in turn, not raced: a silent one costs the 3 s of one
attempt to connect, once, and calls that wait meanwhile are certainly unsent.
