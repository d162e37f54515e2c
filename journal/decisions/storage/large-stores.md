# What grows with a store

Status: in force.

## How it was measured

`LargeStoreBench` gives groups Larkfield's keys with tiny values, in four buckets, and empties the page cache after every round. Thirteen groups, which a node leads, got their share of 100 million orders.
One group got its share of a billion. Old and new code ran side by side on a busy machine. The small store has a thirteenth of 100 million. **No cluster of these sizes was run.**

| | Small | 100 million | A billion |
|---|---|---|---|
| Writing, µs an order on one replica: before / after | 1.31 / 1.11 | 1.25 / 1.06 | 1.81 / 1.60 |
| The longest round, ms | 650 / 625 | 1,922 / 1,345 | 1,432 / 180, for one group |
| Heap, MB | 98 / 84 | 339 / 267 | 233 / 177, for one group |
| An absent key with cold caches, ns | 392 / 511 | 544 / 725 | 560 / 1,733 |
| Absent keys that need a page of an index, % | 0.002 / 0.006 | 0.013 / 0.027 | 0.024 / 0.26 |
| An old order from the disk, in both: reads, and KB | 1.9, 16 | 2.3, 20 | 2.2, 19 |
| Its CPU, µs | 43 / 44 | 81 / 74 | 100 / 90 |
| Its p99, ms | 2.6 / 2.7 | 2.1 / 2.3 | 5.1 / 5.3, while the disk was busier |
| Building a group's maps from the disk, s | | 0.43 / 0.27 | 5.2 / 4.6 |

A look-up touches a slot in each map, and the open files' tables. If the key is there, it reads one page of an index and one block. Its CPU probably rises because only 256 files stay open.

An order asks for four absent keys, and reads a tenth of an old order. By arithmetic, 100 million orders with no page cache thus add 1 µs for the former and up to 15 for the latter, with a reader's waking and a second run of the handler.
That is 7% of an order's CPU, and one request in twelve waits for two reads and another turn.

## What grew

A key map was a hash table with too little of each hash to grow. A full one was built again from all of its bucket's indexes, within a checkpoint. At a billion orders that took 1.4 s for one group.
Groups with equal load get there in the same round, and a round of 9 s refuses commands at the peak. A new primary also built its maps under the group's monitor, so its node's round waited for that.

| Option | Verdict |
|---|---|
| A chain of ever larger tables | Not built. Nothing is read again, but an absent key would touch five to eight tables for each bucket. |
| Maps in files, read through the page cache | Not built. Twenty reads an order would cost 30 µs. |
| Elias-Fano codes | Not built. We priced them at 15 to 27% less memory than the next, for a third dependent load. |
| Cells packed by slot, in a map for each 64 files, with up to 65,536 slots | The commit "Grow key maps in memory, and build them without holding up checkpoints". It took only 226 MB, but was wrong for 0.11% of absent keys, and for 1% at a billion, where one took 3.2 µs. |
| **The same with up to 262,144 slots** | Chosen. A sealed file's hashes are merged in memory. Only a map of under 530,000 keys is ever read again. |

The price is a second dependent load, 0.5 µs an order in a small store and 5 at a billion. Writing saves 1 µs on five replicas. A false match used to send its command to a reader. The loop now settles it from the page cache if it can.

## The cliffs

These were the cliffs before the change below. They follow by arithmetic from about 12 bytes of key maps for each order, and about 450 MB of room for them in a heap of 4 GB. The room grows with the heap.

| Retained orders for each 4 GB of heap | Beyond that |
|---|---|
| 35 million | Some backups have no maps. A new primary then reads a page of every file for each absent key, until it has built them. At 100 million that takes 0.3 s a group, one after another. |
| 150 million with a node down, 190 with none | Some primaries have none, and always read so. That is 50 to 90 reads for each absent key, so the peak cannot be served. |

A billion orders on five nodes thus need heaps of about 24 GB, and a take-over is slow for 5 s a group. Storing the maps in files of their own would cut that to one sequential read, and is the next thing to try.

## A week of orders with two nodes down

A node then leads 22 of 64 groups. `LargeStoreBench` gave two groups their share of 140 million orders. Each needed 23.7 MB of maps, and 2 MB for its open files. We allowed 70 MB more for the indexes of row logs, which it has none of. That is 720 MB, against 671 in a heap of 4 GB. **This is arithmetic on two groups, and no cluster of that size was run.**

| Option | Verdict |
|---|---|
| Let led groups overdraw the budget | All budgets together already fill the heap, and they fill just when two nodes are down. A third node that ran out of memory would stop its groups. |
| Take the room from the log that is kept for lagging members | A node that was away for 10 s at the peak would need snapshots. |
| Seal open files early to make room | It frees 130 MB at most, and replicas' files then differ. |
| A default heap of 4.5 GB, and two thirds of any heap beyond 4 GB for maps | Built first. Maps got 1,029 MB, but [larger heaps lost limits that programs count on](../../bugs/load/key-maps-took-a-handlers-memory.md). |
| **The same heap, and a third** | Chosen. That is what the other parts leave. Maps get 850 MB, so the week takes 85% of it. A node takes 0.5 GB more. A machine with under 9 GB gets less, and is warned. |

That arithmetic took groups to be equal. With Larkfield's uneven keys [the week takes about 98%](../../bugs/load/beyond-the-room-for-maps.md), and the second cliff has become a slope.

A billion orders on five nodes now need about 13 GB with two down, where they needed 26.

The status warns at 90% of the room, by the largest groups that a node may have to lead. It names the heap that leaves room for half as much again.

**Hand-overs.** A group's maps took 1.2 s to build in that run, on a busy disk. A target now builds them when a hand-over is announced, and says so in its heartbeats. The giver waits for up to two minutes, unless it is stopping or in trouble. It does not wait for maps that have no room, since that would never end.
