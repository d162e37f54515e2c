# Calls as slots

Status: replaced by [A call as two objects](a-call-as-two-objects.md).

## The problem

An order makes 6.25 calls, and each cost about 7 µs between its commit and its acknowledgement. The profile was flat. A call was a
chain of about sixteen objects and table cells, and all had left the cache when its reply came 30 to 300 ms later: the effect, two
counting maps, three callbacks, a pending request linked into a timing wheel, a stream and a map of streams.

## What a call is now

| Layer | In flight | Removed |
|---|---|---|
| Outbox | Three longs and three references in a ring, at its sequence | The effect's object, its queue entry and its page of the table |
| Waiting for a command to settle | Nothing, unless a client has asked in the last 10 s | A count for each command and each second |
| Sender port | One listener for each queue, which is told the sequence | A callback in each of three layers |
| HTTP/2 client | Three longs and a reference, at its stream's ID | The pending request, the stream and their map |
| Timeouts | One alarm for each connection, which searches the slots when the earliest is due | A wheel that relinked two cold neighbours, and ticked every 10 ms |

An effect becomes an object when its call decides nothing, when calls are scarce and must be chosen among, or when an operator
asks about it. Calls to third parties are always objects, since each needs a mark in the log first. `OpenEffect.moveTo` checks
every change of an object's stage, and the ring checks that a slot is sent once and freed once.

## Slow calls in a ring

One call that hangs for its timeout would make a plain ring as long as all the calls of that time.

| Where | Options | Chosen |
|---|---|---|
| HTTP/2 | Probe for a free cell; pages that are freed; skip stream IDs whose slot is taken | Skipping. The protocol allows it, a look-up is one cell, and at most half of the IDs are lost. |
| Outbox | Sequences cannot be skipped | The oldest becomes an object when the ring is full and three quarters empty. |

## What it gained

Samples of all five nodes at 30,000 orders a second, in the outbox, the sender and the HTTP client, with the frames that they read and
write. They are single runs on a machine whose other cores were overloaded, so none held its rate, and they were not taken in turn.

| | µs an order |
|---|---:|
| Before | 44.3 |
| Slots in every layer, and the new reader of HTTP/2 headers | 29.4 |
| The path and body in the slot, and both arrays of a slot read together; on loops with shorter turns | 29.8 |

The last step shows no gain. By the frames that disappeared, the counting maps had cost 3.1 µs, the pending requests and the wheel 1.7, the host's wrappers 1.7, the ready
queues 3.0, and Netty's reader about 3.

**The aim of 10 µs is not met.** What is left is mostly cache misses. At this rate each of a node's 64 queues is touched once in 2 ms, so nearly
every call also pays for its queue's two dozen objects. Touching the slots of a whole read before handling any reply, and reading a reply's
headers where they lie, were not tried. The profile gives them at most 3 and 2 µs.

The first version had a second, shorter path for sending from slots, and made objects of all effects that were paced. A take-over emits
hundreds of thousands at once, so it always took the slow path. Slots now share the turns of new effects in the one dispatch loop.

## Control calls at low rates

| Change | Effect |
|---|---|
| A report of closed effects that says nothing new is repeated every 10 s, and not every second | An idle cluster with 64 groups and five destinations makes 32 calls a second instead of 320. |
| Leases are renewed at multiples of half their length | A group's destinations share one round of confirmation. Not measured. |

The first has a price. An idle group notices a dead receiver up to 10 s later, and a fail-over in that time waits 1.1 s for the lease.
A restored receiver is still noticed by the next call or report. One written for 1.0.0 can be noticed only by a control call, so it keeps
its report every second. At 1,000 orders a second, fences and reports now take 0.03 cores of all five nodes, and the outbox's ticks about as much.
