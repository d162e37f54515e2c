# Draining a backlog with what is left

Status: partly replaced by [One window in place of the controllers of rates](one-window.md).

On five machines at 80,000 orders a second, the end of a payment outage of 45 s took the cluster down. Each node sent its
backlog at up to twice the rate of new effects plus 30,000 a second, and each charge led to four or five more calls. Follow-up calls
piled up to 450,000 a node, and the first full collection came after 12 s. Three things were missing.

- Nothing tied the drain's rate to what the node could do.
- Outcomes ran inside the HTTP client's read, so they could not wait. Commands were refused when memory ran short, and outcomes went on.
- New charges queued behind up to 16,384 old ones in each group.

## One list of work

Outcomes and requests are now only queued when they arrive. A primary runs them just before it seals: outcomes for up to 5 ms,
then requests for up to 5 ms. Its peers have been read by then. An answer waits in two arrays and its effect stays in its slot, so
an outcome no longer needs an `OpenEffect` or a lambda. The take-over's own slices (three constants and two limits on the log) went,
since its outcomes are taken from the same list. Its cost was not measured by itself.

Queued outcomes ask for a lazy seal, as their entries did before, so they wait no longer than they used to.

## One budget

Rows, effects, outcomes and large answers had five limits that shared nothing, and effects that no checkpoint had stored were outside
all of them. They now add to one counter. At three quarters, whatever the store has leaves memory. When it is spent, a primary that
has decided more than its part since the last checkpoint decides nothing more.

The second half of that rule matters. "Outcomes wait while memory is spent" deadlocks, because calls in flight hold memory that only
their outcomes free. A checkpoint always resets the bytes decided since the last one, so this rule always lets go.

The log, the store's key maps and clients' requests keep their own shares of the heap. Each would need a way to give memory back before it
could lend any.

## The pace

The runs are `long-outage` with its outage cut to 35 s, at 25,000 orders a second, with five nodes and the lab on 16 cores. The
machine's other 16 were busy, and waits at p99 reached several hundred milliseconds in some seconds with no fault. They are single runs,
and show only large differences. Both audits were clean.

| Rule | Refused | p99 with charges waiting | False view changes | Drained in |
|---|---|---|---|---|
| 30,000 calls for each idle second of the loop | 121,624 | 4,620 ms | 39 | 42 s |
| The same, rising over 10 s, and falling while commits are 40 ms late | 3,672 | 971 ms | 0 | 81 s |

The first rule looked stable on paper: what a call costs makes the loop less idle. Two things were wrong. A charge's cost arrives up
to a second after its call, so the drain began at twice what the machine could do. And a loop that waits for a processor counts
as idle. The delay of a commit sees that, and also sees the backups and the disks. It is compared with the view's quickest commit, as
LEDBAT compares a packet's delay with the least, so distant members do not keep a drain at its floor. The two additions were not
measured apart.

| Not built | Why |
|---|---|
| Delay alone, with no idle time | It finds the limit by passing it, and admission starts to refuse at about the same delay. |
| Pausing for any destination that is behind | One service with a rate limit would hold every drain at its floor. A drain waits only for those that its handlers were seen to call. |
| A window of calls that descend from the backlog | Every slot would need a mark, and the window must be tuned to the services' latency. |

What counts as backlog was first "new effects that have waited 500 ms". Four cases of `HoldUpTest` then failed, since a good effect fell
in among the poisoned ones. It then became all but the newest 512, while the destination is held up. But 64 groups' 512 all went at once when
the service returned: at 5,000 orders a second that made 140,000 calls in one second, and waits of 1.3 s. Once there is a backlog, only 32 now stay out of it.

With that, an outage of 25 s at 10,000 orders a second met all of the scenario's claims: nothing refused, no false view change, and a p99 of
33 ms apart from the kills. Its 262,000 charges drained in 19 s. The full five minutes ran only before this last change, on cores that
other work kept full. Its audit was clean, and it failed the claims on waits, refusals and view changes.

### Using more of the idle time

With no load a drain reached only 60,000 charges a second. The rule itself was the cause: at 30,000 calls for each idle second, a node that can follow up
20,000 settles at 12,000 and stays 40% idle. `DrainPaceTest` models one node, and gives that very figure. The rate is now 90,000, with the same floor and the same rise in calls a second.

| The node could follow up | Live work | Calls a second, at 30,000 / 90,000 | Longest queue, ms |
|---|---|---|---|
| 20,000 | None | 12,000 / 16,400 | 0 / 1 |
| 33,000 | None | 15,700 / 24,100 | 0 / 0 |
| 33,000 | 60% | 6,600 / 9,900 | 17 / 37 |
| 4,000 | 30% | 2,500 / 2,700 | 20 / 46 |
| 12,000, and half of its work looks idle | 40% | 5,600 / 5,600 | 84 / 84 |

Five nodes need 16,000 each to drain 24 million in five minutes. These figures are the model's, and no real drain was timed with the new rate. Where commits are often late, as they were beside the
peak, that signal sets the pace and the new rate changes nothing.

A sketch of the same model also tried a rate that grows in proportion to itself until a fifth of the time is idle. It had shorter queues with dear handlers, but
it stayed at its floor beside 80% of live work with hiccups, where the present rule made twice as many calls. It was not built.

## Pages

A checkpoint wrote each open effect as a plain row, and deleted it later. 24 million charges took 8 to 16 GB of RocksDB. At feature
level 3 a row holds a run of effects, 32 KiB before compression, under the key of its last sequence. An old row is then just a page of
one, so one reader serves both. The sequences stand uncompressed in front, so a page whose effects have all closed is deleted unopened.
Any other page that changes is written again. One of Larkfield's charges takes 137 bytes in a page, and 313 as a row with its key, so
24 million take 3.3 GB. They are still in RocksDB, whose compactions copy them.

| Not built | Why |
|---|---|
| Pages in the block store, whose files are deleted whole | Its files expire by time, and an effect may stay open for ever. Its blocks must also be the same on every replica, and which effects are open depends on where a checkpoint falls. |
| RocksDB's blob files | A file goes only after compactions have met all its deletions, and applications' large permanent rows would pin files. |
| A set of closed ranges beside pages that never change | It saves one read of a page, and is a second structure to keep in step. One stuck effect would keep its whole page. |

Replicas' stores now differ in where their pages end, so the simulator splits pages into rows before it compares them.
Pages are ordered by sequence. An index by due time can have its own first byte of key, and name effects by sequence.

## The warm-up stayed

A review proposed deleting `Warmup` unless it showed a gain. In a fresh JVM on a busy machine its first run took 1.1 s and its second
60 to 70 ms. A node has loaded some of those classes by the time that it leads, but the rest would load on the loop. Only its unused hooks went.
It was [deleted later](../design/fewer-mechanisms.md).

## At peak, on five machines

| 80,000 orders a second, single runs | Refused | p99 in the drain | Result |
|---|---|---|---|
| 45 s, the first pacing rule, and admission's one threshold | 1% | 400 to 1,900 ms | 17,000 charges a second beside the load; 11 hand-overs; a clean audit |
| 45 s, with the ramp and [patient admission](../../measurements/speed/slack-at-peak.md) | None | 110 to 160 ms | 14,000 a second; a clean audit |
| 5 minutes, 60 s of retention, twice | Most, in the drain | Over 1 s | Two nodes [crashed](../load/collector-and-cold-start.md#generations-went); then a heap filled. Both runs were stopped. |
| 5 minutes, 10 minutes of retention, and ended views [let go](../../measurements/checks/second-outside-check.md) | Not counted | 210 ms; 1.8 s in the worst second | All 24 million closed, with no false view change or full collection. The audit fell behind in its 10 GB, and gave no verdict. |

The last row changed two things at once. With no load the drain reaches about 60,000 charges a second, and its last minute had many hand-overs.
