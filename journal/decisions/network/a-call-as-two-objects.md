# A call as two objects

Status: partly replaced by [A straight path for calls that succeed](../effects/straight-path.md).

## The problem

An order's 6.25 calls cost about 40 µs of its 239, and the aim was 18. With payment and courier as third parties, an order cost 1.5 times the reference. An effect had two forms,
a slot and an object, and every part of the outbox had a path for each. In the HTTP client a request was a pending request, an exchange, a slot of longs and entries in two maps.

**The aim of 18 µs is missed.** Third parties became about as cheap as fenced receivers. A fenced call gained only from fewer writes.

## What a call is now

An `OpenEffect` in the outbox, and an `Exchange` in the client. A result waits in a list until the end of the turn, where all of a group's effects are found
in short loops, so that their cache misses overlap. A request waits in the client's queue, and one task writes all that have gathered.

## What each change gained

`testing/primary-cost` times the engine, with builds that take turns. The figures are relative to slots with fenced receivers, and cover deciding, starting calls, replies and ticks.

| | Slots | One object, and the mark in the emitted row |
|---|---|---|
| All fenced | 1.00 | 1.00 |
| Payment and courier as third parties | 1.32 | 1.14 |
| Bytes logged for an order with third parties, against 569 | 846 | 589 |

So slots had gained nothing that an object cannot, once the maps that [they replaced](calls-as-slots.md) stay away. A third party's effect used to be logged twice, the second time whole
with its mark. Now it is emitted with the mark whenever nothing would keep it waiting. It is marked and unsent for one commit, as it was before. The two changes were not measured apart, and nor were the
cheaper idempotency key and the lock that an answer no longer takes.

`testing/call-cost` times the sender, the client and the sockets with cold caches. Builds ran side by side, and two of the same differ by 1 to 3%. The figures are µs a call.

| | Fenced | Third party |
|---|---|---|
| Before | 6.6, 6.8 | 14.3, in a run in which a fenced call took 4.6 |
| One object, strings for headers, and one write for a batch | 6.8, 6.9 | 4.3, in that run |
| Without the two readings ahead | 6.8 | |
| **With a linger of 5 ms in place of 2** | **5.1** | |

The third party's run shared its cores with other work, and so did a run in which a fixed buffer for reading changed nothing.
Reading replies' exchanges ahead takes a seventh off the samples in reading, and stayed. Reading requests' bodies ahead showed nothing, and the commit "Stop reading request bodies ahead" removed it.
The longer linger delays an effect on a busy connection by 1.5 ms more on average. No command's answer waits for that, unless it asks to wait until its effects have settled.

On five nodes at 20,000 orders a second, an order took 588 µs, and 631 with third parties: 1.07 times. The loops took 296 and 289. These are single runs in which the compilers were still busy and
neither held its rate, so they show only that the factor of 1.5 has gone.

## The wrong guess

We expected fewer objects, maps and searches to halve the client's own work. It stayed at about 1 µs to write a call and 1 to read its reply, and its profile is flat: no method has more than 7%. The write
to the socket alone cost as much as both. What is left to try is fewer events: one connection to a service for all of a node's loops, or one request for many effects, which would change the fenced protocol.
At 35,000 orders a second the shared host held neither the old code nor the new, so there is no profile of the whole path at the peak's batch sizes.

## Sharing a write among calls with deadlines

This was [built and reverted](one-write-a-turn.md) before, because the totals showed no gain and it added 140 lines. Now every request lingers unencoded in the queue, so only the checks are extra.

| A pause | What happens |
|---|---|
| While the request lingers | Its deadline is asked about afterwards. |
| While its batch is encoded | Every deadline is asked about again. If one has passed, the connection is reset, and the batch is certainly not sent. |
| After a write has met a full socket | The loop looks at the timeouts before it serves any socket. One call could be sent late here before, and now none can. |
| Between the last look and the system call | The batch, of about 16 KiB at most, is sent late. It was one call. There are as many times fewer such moments, so the expected number of late calls is the same. |

Our first version checked only that the first call's timeout had not ended. The earlier entry had already rejected that, since a call could leave with no time left for its service.
HTTP/1.1, a third party's default, still has one call in a write.
