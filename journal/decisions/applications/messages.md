# Messages between keys

Status: in force.

## The problem

A command touches one key, and an order needs shared stock. The only way was a destination that pointed at the cluster itself. That cost an HTTP call and an
idempotency record kept for a week, and the cluster took its own 409 for a doubt.

## Where a message waits

| Option | Why not |
|---|---|
| A destination for each target group | 4,096 queues at 64 groups and a million at 1,024, each with a record in every checkpoint. Views would wait for each other's fences. Not built. |
| One destination for all targets | A group that is down would fill the window for all. Not built. |
| A table that is loaded whole | Outcome handlers cannot be refused, so no quota could bound its memory. Not built. |
| **One table by (state, target, sequence), with a window in memory for each target** | |

A stream exists only while it has messages. Its sequence is drawn from the group's command IDs, so no pair of groups has a counter.
A row that is inserted and deleted between two checkpoints never reaches the store, and nearly every message and receipt is such a row.

A message that fails moves to another state, and so out of its stream's window. Left in place, 2,048 messages with a missing command would stop every other to that group.
One sweep retries them, and only its failures slow it, so a deployed fix drains them at once.

**A wrong guess: that a pair's batches would be large.** At 80,000 messages a second, each of 4,096 pairs has 20, so a batch holds one message.
What shares the cost is the frame: a loop sends each node one a turn, for all pairs. Closings linger for 200 ms, so that they ride with other notices.

## Exactly once

The target commits a receipt with the decision, and drops it when the sender reports the message closed. A late copy could then run again.

| Option | Cost |
|---|---|
| Run in order, and keep one sequence for each pair | One stuck message stops the pair |
| Closed ranges for each pair, as [planned](../design/one-format.md#the-later-rows-on-paper) | The row grows with every stuck message, and is rewritten for each batch |
| Receipts with a lifetime | An outage that outlasts it doubles a run |
| **Each batch names the sender's committed op, and the target keeps the highest** | A batch that was overtaken loses its messages, which come again after 150 ms |

A batch holds only messages that were unanswered at its op, and a closing leaves only once its own op has committed. So any copy of a closed message has a lower op than the closing.
For that, a repeat must be checked again as it leaves, and not only as it is queued.

A closing is sent once. A target asks about any receipt that is 5 s old, which also clears up after a fail-over and a restore, and costs idle pairs nothing.

An operator cannot simply give up a stuck message, since a copy may be on its way. `cancel` has the target log a refusal unless it has a receipt, so the outcome stays true.

## Restores

| Option | Cost |
|---|---|
| Cut all groups at the earliest end among them | Later entries have caused calls. To prevent that, every call would wait for the slowest group. |
| **Messages and answers wait for the archive, as calls do** | Two uploads in each round trip, and no messages while the archive is down |

Any ends of complete archives then fit together. For `--at`, each batch carries the hybrid clock, and its receiver's next entry comes after that.

A message that was open at the cut runs again, and its command gets a new ID, which no doubt covers. Its calls would be made twice.
So the message says that it is in doubt, and the target begins that chain as it does a timer's. A first version passed the doubt on to calls and messages, but not through a message's outcome handler.
The simulator booked a courier twice within ten runs.

An incomplete archive has no such fit. The largest consistent cut would drop acknowledged commands, and each node would have to read every group. Instead a restore compares the op that each group had heard from each other with where that one's log now ends.
Only a pair with such a gap makes its doubted messages unknown. The simulator found a false gap once in 300 runs, where a third restore took its groups from two histories, whose ops do not compare.

## What it costs

`bin/larkfield messages`, which was at first a patch, has each order reserve stock at another key. These are single runs of the headline's set-up with 32 groups, on 16 cores that the lab shared.
The compilers were still busy in all of them, and the first two did not hold their rate, so they are rough. All audits were clean.

| Orders a second | Items | CPU an order | Bytes to a backup | Refused | Round trip, p50 / p99 of each 20,000 |
|---|---|---|---|---|---|
| 20,000 | No messages | 520 µs | 939 | None; p99 wait 312 ms | |
| 20,000 | 100,000, Zipf 0.9 | 691 µs, or 1.33 times | 1,165 | 3.4% | About 160 / 600 ms |
| 12,000 | One | 668 µs | 1,329 | None | 63 / 343 ms, falling to 22 / 40 to 65 ms in the last four |

A later, profiled run at 20,000 refused 8%. In it the messages' own code and both handlers took 6% of the nodes' CPU. Applying entries for checkpoints took 6%,
sending frames 5% and sealing entries 5%, each for orders and messages together. Every replica follows six steps on permanent rows for each message, so look there first.

At level 7 the first two rows were run again, once each, for 15 s after a warm-up of 30. Nothing in the messages' own way had been tuned. They took 355 and 447 µs, or 1.26 times, and refused none.
The last eight samples of 20,000 round trips had a median of 26 ms and a p99 of 38 to 41. The fifteen before, which took in the warm-up, had p99s of 530 to 870. So the 600 ms above were probably those of cold, overloaded nodes.

**Not run:** a comparison in turn on 32 cores, anything at the peak, the round trip with an archive, 1,024 groups, and the price for an order that sends nothing.
That order meets one more check in each turn, and one more field and object for each outcome. Its logged bytes are unchanged.

On three real processes with 16 groups, on busy cores and with a client in Python, every message ran once and was heard once:

| Load | Time |
|---|---|
| 192,000 messages to one key, from 64 keys / from one | 4.8 s / 10 s |
| 1,500 inputs of 200 KB; 5,120 replies of 60 KB | 10.5 s; 5.5 s |
| One at a time, with `?wait=settled` | Median 4.6 ms, p99 16 ms |
| 192,000 stuck on a missing command, from the deploy on, with a node killed after 5 s | 10.4 s |

## Checks

Planted mistakes 95a to 95f were each caught within 45 of the simulator's runs with messages: a late copy, forgotten receipts, no wait for the archive,
a hybrid clock that ignores batches, no doubt after a restore, and inherited messages that are never sent. Without one, 150 runs pass.
Those runs have power cuts, bad links, a failing archive and restores, but no bad disks, pauses or changes of members.

## What it does not do

- Keys do not take turns at a target. Its messages run in the order of arrival, as clients' commands do.
- The balancer counts only clients' requests, so it does not see a group that is busy with messages alone.
- One primary's fast wall clock now reaches other groups' hybrid clocks, and makes `--at` cut earlier for them too.

## A later pair

`bin/larkfield messages` and then `bench`, at 20,000 orders a second on 16 cores after 55 s of warm-up, took 418 and 339 µs an order, or 1.23 times. Of 497,000 round trips the median took 30 ms and the p99 200, while commands had a p99 of 122, against 42 with no messages.
The machine's other cores were overloaded, and more so in the first run. So the 60 ms are not shown again.

## Details at 2.0.0

- At 1,048,576 open messages in a group, a message or a timer whose command would send another is stuck. Each hop has 4,096 places even then, so a finite tree of messages drains by itself. Outcome handlers are never held to the quotas.
- On a full disk, a message or a timer still runs if its command leaves fewer bytes than it took itself.
- Failed messages are tried again every second, with about 50 failing attempts a second in a group.
- With an archive, a message and its answer each wait until their entry is archived, as calls do.
