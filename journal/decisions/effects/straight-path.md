# A straight path for calls that succeed

Status: in force.

## The problem

An order makes 6.25 calls, and 998 in 1,000 succeed at once. Yet each was an `OpenEffect` of 30 fields, which was checked against the gate, the holds, the lease, the permits and the rules by itself, and passed five queues.
In a calm profile at 80,000 orders a second, the outbox, its ports and `server/destinations` took 24.6 µs of an order's 227.

## The design

| | Holds | Is visited |
|---|---|---|
| `Slot` | The row, the chain, the answer, and copies of the four numbers that closing needs, in 64 bytes | When it is emitted, and when its answer is judged and handled |
| `SlotRun` | Up to 64 slots of one entry, and the first of them as a whole effect, the *sample* | When it begins, and when it is sent |
| `CallRun` | Their paths, bodies, shapes and keys, in one array | By the sender |

- **One check for a run.** The rules and the protocol are asked about the sample, with the code that they use for any effect. So a run has one mark, one lease or deadline, and one count of permits. Sending touches no slot and no row.
- **One door.** `SlotDoor` takes a slot through the steps that it stood for, and hands the effect to the part that would hold it by now. `EffectTable.get` uses it by itself, so no code for failures, operators, cancellations or spills ever sees a slot.
- **A slot waits for nothing but its commit, the loop's time, its service and its handler.** If a run may not go for any other reason, all unsent slots are promoted. A call that is only slow stays a slot, through checkpoints too.
- The sender's stop is still asked about each call, and so is the deadline, just before the first byte.

| Never a slot | Promoted |
|---|---|
| It has a name or a deadline, cannot be repeated, or a lost history may have had it | Any result but a first success, declines and duplicates included |
| A declared rate, a slowed service, or seven eighths of the concurrency in use | Its handler fails, or waits for the disk |
| An idle destination that has no lease or confirmed round yet | A third party's answer waits 100 ms for its handler, or the group is handed over |
| A receiver's dry runs | A listing or a purge picks it; a checkpoint finds it unsent |

`semel_events_total` counts `slot_closed` and `slot_promoted`.

## The wrong guess: 0.6 of the engine

We hoped that this and the handlers' side would bring a primary to 0.6. The first version gave 0.93 in `testing/primary-cost`, with third parties. **It could not have given much more: the whole outbox was 22% of that harness.** The rest is handlers, rows and compression.

[Slots had been built before](../network/calls-as-slots.md), and [removed](../network/a-call-as-two-objects.md) because they gained nothing that an object cannot. That lesson holds. A young object costs about 10 ns, and a line that has left the cache 130. A call is visited five times,
milliseconds apart, so what counts is how many cold lines each visit reads. This design differs from that one in checking a run at once, in covering third parties, and in needing no second path for anything that can go wrong.

| Option | Result |
|---|---|
| Parallel arrays, with no object for a call | Not built. A reply would read a line of each array and each array's header, about five in all. A `Slot` and its page are three. The handler needs an object anyway. |
| Bytes in the sealed entry, and no row | Not built. The entry is compressed, so it would take a second copy, and a decoding for each handler and each promotion. The application's own array is copied once, into the frame. |
| Closing by range | Not built. Replies come in any order, so ranges would be about one long. A close takes two or three bytes of the entry. |
| Pages in a hash map | Its search was the dearest method of the path: 1.0% of the harness. They are in a ring now. |
