# A straight path for calls that succeed

Status: in force.

## The problem

An order makes 6.25 calls, and 998 in 1,000 succeed at once. Yet each was an `OpenEffect` of 30 fields, which was checked against the gate, the holds, the lease, the permits and the rules by itself, and passed five queues.
In a calm profile at 80,000 orders a second, the outbox, its ports and `server/destinations` took 24.6 µs of an order's 227.

## The design

| | Holds | Is visited |
|---|---|---|
| `Slot` | The row, the chain, the answer, and copies of what closing needs, in 64 bytes | When it is emitted, and when its answer is judged and handled |
| `SlotRun` | Up to 64 slots of one entry, and the first of them as a whole effect, the *sample* | When it begins, and when it is sent |
| `CallRun` | Their paths, bodies, shapes and keys, in one array | By the sender |

- **One check for a run.** The rules and the protocol are asked about the sample, with the code that they use for any effect. So a run has one mark, one lease or deadline, and one count of permits. Sending touches no slot and no row.
- **One door.** `SlotDoor` takes a slot through the steps that it stood for, and hands the effect to the part that would hold it by now. `EffectTable.get` uses it by itself, so no code for failures, operators, cancellations or spills ever sees a slot.
- **A slot waits for nothing but its commit, the loop's time, its service and handlers.** If a run may not go for any other reason, all unsent slots are promoted. A call that is only slow stays a slot, through checkpoints too.
- The sender's stop is still asked about each call, and so is the deadline, just before the first byte.

| Never a slot | Promoted |
|---|---|
| Its deadline is within a second, it cannot be repeated, or a lost history may have had it | Any result but a first success, declines and duplicates included |
| A declared rate, a slowed service, or seven eighths of the concurrency in use | Its handler fails, or waits for the disk |
| An idle destination that has no lease or confirmed round yet | A third party's answer waits a second for its handler, or the group is handed over |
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

## What each change gained

`testing/primary-cost` with third parties, on a busy machine. The same build ran with and without slots, in turns. The figures cover deciding, starting calls, replies and ticks.

| | Without slots | With | Allocated in a turn, KB an order |
|---|---|---|---|
| The reference orders | 1 | **0.91** | 22.5 to 21.0 |
| Every call takes 2 s | 0.93 | 0.83 | 22.7 to 21.2 |
| Orders ten times as large | 1 | 0.94 | 67.6 to 66.2 |

So slowness makes no call dearer. The [pure rules](call-rules.md) had just cost each whole effect a little, about 5% of this harness, and a run pays that once. Against the last release the path's gain is that much smaller.

`CallCost` times the sender, the client and the sockets with cold caches. The settings took turns in one process for 16 s each, and differences under 5% are noise. The bytes include a body of 316.

| | Fenced, µs a call | Keyed | Allocated, B a call: fenced; keyed |
|---|---|---|---|
| Each call by itself | 3.08 | 3.30 | 802; 801 |
| A run from one head | 3.22 | 3.41 | 746; 753 |
| **And a plain success is read where it lies** | **2.84** | **3.04** | **524; 594** |
| And exchanges are pooled ([the patch](straight-path-pool.patch)) | 3.38 | 3.63 | 394; 465 |

**A pool is a loss.** New objects lie side by side in the order in which they are written. Pooled ones lie in the order in which their services answered, so each is a miss.

These showed no gain by themselves, or were not timed so:

| Change | Why |
|---|---|
| Slots ask for no ticks of 10 ms | Any committed call that awaited its turn had kept a busy group at that pace. The outbox's ticks took 3.7 µs an order, with 1.6 of judging, and now take 1.4. A retry is up to 50 ms later. |
| A success is judged without a look at its run | Two cold lines fewer. The harness gave 0.99, which is within its noise. |
| Outcomes are read ahead 32 at a time | Each slice of a turn read the first 512 again. Once a backlog existed, that cost more than the handlers. |
| A keyed success is logged by itself after 1 s, and not 100 ms | Promoting and logging late answers adds work just when a loop is short of time. A crash now repeats up to a second's more calls, under their keys, and only in an overload. A refusal is logged as early as before. |
| Slots wait as slots while 2,048 answered slots await their handlers | At first they were promoted. One overloaded group then spent 3% of its loop on whole effects, each of whose marks was a second row in the log. |

## On real nodes

The settings took turns for 30 s each within one run of the headline at 70,000 orders a second, on 32 cores. Its audit was clean, and nothing was refused. The waits are medians of single seconds.

| | Loops, µs an order | Median wait, ms | p99 |
|---|---|---|---|
| **As built** | **147.3 ± 1.5** | 10.8 | 16.1 |
| No slots | 157.3 ± 1.9 | 10.9 | 19.2 |
| Every reply is copied | 149.4 ± 1.5 | 10.9 | 17.5 |

So slots save 10 µs, which is 5% of an order on all five nodes. Reading in place saves 2, which is within this run's error.

Two calm profiles at 80,000 orders a second, in µs an order. They ran 40 minutes apart, and the second has other changes too: its handlers took 0.84 of the time.

| | Before | After |
|---|---|---|
| The outbox, with the rules | 19.7 | 13.0 |
| Its ports, `server/destinations` and the host's relay | 4.9 | 3.2 |
| **For one call** | **3.9** | **2.6** |

**The aim of 1 µs a call is missed.** What is left is flat. Emitting, starting, judging, reading the row ahead, and closing each take 0.2 to 0.5 µs a call, which is two to four cold lines. A run has about six calls, so each also pays for a part of its queue's thirty objects.

## Names and deadlines

Such calls were at first never slots, so every saga missed this path. A slot now logs the same rows for its name and its deadline as a whole effect. Looking a name up promotes its slots, and so does a deadline that falls due, so cancelling still sees only whole effects. A run is checked by its sample's deadline, and a call with an earlier one begins another run.

With a name and a deadline on the four calls of the [joined](joins.md) Larkfield, a primary allocates 26.6 KB an order for 37.8, logs 827 bytes for 954, and reads the store 3.6 times for 7.4. Its time was 0.63, in one run on busy cores. Much of that is the join's, which holds only slots; calls with handlers of their own were not measured. A name and a deadline still cost about 2 KB a call, which their rows and indexes probably take.

## The price

- Whole effects are now rare, so their code is optimised later, and the first outage or take-over after a start runs more of it in the quick compiler's version. That was not measured.
- A whole effect's result is no longer fetched ahead with others, and nor is a marked one's row. That had gained about 0.4 µs an order.

## Not built

| | |
|---|---|
| Starting calls only on the loop's beat | It would save one cold pass over the bodies, about 1 µs an order by the profile. Two earlier tries showed nothing. |
| A hot group's keyed calls on its helper's loop | 6% of that loop. But a view could then end between the helper's last check and its write, and a successor counts on no call beginning once it has heard from the node. |
| A decline as a slot | 0.8 µs an order, and it would put a rule about refusals on this path. |

## Tests

`StraightPathTest`, `SlotPagesTest` and `CallRunsTest`. An ordinary run of the simulator emits about 80 effects, of which 17 are slots. So every eighth seed also runs with ample limits and twelve times the requests, and makes about 155. Ample limits alone had made only 7, which we noticed late. `TrueCounts` checks the calls in flight.
Seed 1 catches the planted mistakes 72a to 72e. 150 seeds missed 72f and 72g, in which a slot keeps no records or ignores a restart, so each names a test. Mistake 23, a call with no deadline, now takes until seed 395.
