# A store that keeps blocks as they are

Status: in force.

This replaces the store of [state-store.md](state-store.md). [The formats](../../../storage/FORMATS.md#the-state-store) describe the result.

## The problem

All five replicas unpacked, folded, sorted and recompressed every order. Profiles gave 63 µs an order for writing and 26 for reading, a third of all CPU.
With seven days' retention, RocksDB began to compact the expiring rows at 32 files, on all nodes at once, and in nine runs of nine some of them then reported a slow disk
and gave up their groups. A member that had been away copied every group whole.

## The shape

- **A group's blocks for one bucket are an append-only stream.** A checkpoint appends them to a file and syncs it. Files are never merged or compacted.
- **One RocksDB batch commits a checkpoint,** with the permanent rows and the list of files and their lengths. Torn bytes past a length are ignored.
- **Each bucket is a map of its own.** A row that is deleted or moves leaves a tombstone where it was, and both expire together, so dropping a bucket uncovers nothing.
- **Where a file ends follows from the log,** and not from checkpoints. Replicas therefore have equal files, which is what [catching up](#catching-up) relies on.
- **RocksDB sits behind a small port,** so the simulator runs all the rest, snapshots included, on its torn and rotting disk.

## Measurements

`StoreBench`, in the storage module's tests, gives one replica's CPU for rows of Larkfield's number and size, with RocksDB's threads, the collector and the compiler included.
Each figure is one run of 1.3 or 4.8 million orders on an 8-core virtual machine, and the variants ran in turn, twice. The first pass of the first three rows shared the machine with other work.

| Part | Variant | µs an order on one replica |
|---|---|---|
| Rows that expire | First version | 5.3, 3.6 |
| | **Cells loaded ahead in a loop with no branches, `Arrays.sort`, a sync for each 896 KB instead of 384** | 4.0, 2.6 |
| All rows | Permanent rows in blocks too, with nothing copied forward | 3.6, 2.9 |
| Permanent rows | RocksDB with its own log and levelled compaction | 2.1, 2.2 |
| | **No log, a flush each round, tiered compaction** | 1.6, 1.5 |

The three changes of the second row were not run apart. In profiles before and after, of the same 1.6 million orders on a busy machine, the key maps fell from 0.58 to 0.32 µs an order, the open index
from 0.53 to 0.31, the sort from 0.62 to 0.20, and writing and syncing from 1.14 to 0.52.

A profile of five nodes at 30,000 orders a second, on a busy machine, then gave this, in µs an order for all five:

| | Writing | | Reading |
|---|---|---|---|
| Blocks: indexes and maps 4.3, writes and syncs 2.7, framing and the rest 3.2 | 10.2 | Absent and cached keys, on the loops | 9.7 |
| RocksDB: batches 3.6, flushes and compactions 3.4, filters 1.9 | 8.9 | Opening blocks, of which loading dictionaries 2.4 | 10.8 |
| Applying entries, in the engine | 10.5 | Waking the readers, and the rest of their threads | 7.6 |

That is under half of the 63 µs that writing took, and six times the 5 of a throwaway prototype that only appended blocks and noted their hashes. **Reading gained nothing on the 26 µs before,** as far as profiles of different runs can say. Three changes followed:

| Change | Before | After |
|---|---|---|
| A batch is laid out in Java, with one native call (`StoreBench permanent`, one run each) | 1.47 µs an order | 1.26 |
| A peek loads a cell of every table before it looks at any (`StoreBench both`, cold caches, two runs each) | 1,283 and 1,326 ns | 1,129 and 1,088 |
| Each group keeps its own readers, which then seldom load a dictionary | | Not measured by itself |

The whole of `StoreBench both` could not tell them apart: 3.9 and 3.4 µs before, 2.7 and 3.8 after. Backups could skip their hash tables and key maps, for about 2.5 µs. That was not done, since a new primary would then
send every command to a reader until it had built them.

At 162 orders a second with seven days' retention, 32,495 orders took 16.4 MB of blocks on a node, or **505 bytes each**. No file had been sealed yet. An index adds 9 bytes for each row written, about 55 an order.

## The two trade-offs

**Where blocks stay.** Copying them out of the log costs about 0.5 µs an order and replica for the write and its sync; the rest of the cost is the index, which a log that was kept as the store
would need too. In that same run at 162 a second the log carried 1,388 bytes an order before any padding, against the 650 that a retained order may take, and it pads every batch to 4 KiB.
It would need a cleaner that does this same copy, and a group's files could not be shared between nodes. So that side was priced from these figures, and not built.

**Where permanent rows go.** As blocks they add about 0.3 µs an order and replica (second pass above), against 1.5 in RocksDB: 6 µs an order for the cluster. That side was built only as far as its writes, in
"Price permanent rows as rows of blocks", which is reverted. It leaves out the primary's copying of 9 million rows forward, through the log of every replica, at each turn of a bucket; a key map entry for each version; and key order, which
spilled effects are scanned by. RocksDB stays. It is now over a third of the cost of writing.

## Old versions

A stream keeps every version of a row until its bucket expires, where 1.0.0 compacted them. One record with a lifetime of a month that is rewritten all the time would fill the disk.
So when a file is full, eight of its blocks are opened, and if two thirds of their bytes are old versions, each key's last change is copied into a new open file. In a test, 1,000 versions of 2 KB then
take under 250 KB instead of over 2 MB. Counting repeated hashes would need no block opened, but cannot tell Larkfield, which rewrites a tiny row four times, from an application that rewrites a large one.

**This reaches only versions within one file,** 15 MiB of a group's writes. A large set of records that are each rewritten now and then still keeps its old versions until they expire.

## Absent keys

| Question | Answer from | Size |
|---|---|---|
| In a sealed file? | One table for each bucket, of 16 bits of the hash and the file's position | 3.75 to 5 bytes a key. For 100 million orders, 230 to 300 MB on a node that leads 13 groups. |
| In an open file? | Its index, which is in memory | Up to 2 MB a file |
| A permanent row? | A Bloom filter for each group | 1.6 to 4.8 bytes a key |

All groups have these while they fit in 512 MiB, so a new primary finds them ready. Beyond that, groups that were asked in the last minute take the room of the others,
and a new primary reads the files' indexes, off its loop, until its maps are built. One group of 4.7 million keys in 53 files, its share of 100 million orders, was tried three times on an overloaded machine, with the files in the page cache.
Without maps an absent key took 126 to 531 µs. The maps were ready after 0.4 to 1.8 s, and were then wrong for one absent key in 5,000. A whole node of that size was not run.

**A wrong guess: RocksDB's own filters would do for permanent keys.** The first version asked RocksDB for every absent key, four times an order. On a loop with cold caches that was 2,200 of 56,455 samples of five nodes, twice as many as the writes to RocksDB.
The filter that 1.0.0 had for this came back, in a smaller form.

**The index keeps every version of a hash.** Keeping only the last would save 27 bytes an order. But a backup cannot tell a rewrite from a collision without opening the block, and a key that was hidden by another
would be missing when a key's records are listed.

## What was checked of RocksDB 11.8.1

| Assumption | Finding |
|---|---|
| After a crash, point-in-time recovery keeps a prefix of the batches | Not quite. The [notes of 6.14.6](https://github.com/facebook/rocksdb/releases/tag/v6.14.6) say that a gap remains possible where a log file is cut exactly between records. |
| A damaged manifest is refused, or gives an earlier state | **False with a log.** A manifest that was cut short forgot a table, and the later log was replayed over the gap: the groups' records were up to date, and rows were missing. A test that cuts the manifest at many lengths found it. |
| Files that do not belong are ignored | **False with a log.** A backup that was copied over a folder left later log files, which were replayed. The test of restoring a cluster from copies found it. |
| `keyMayExist` says when it has not found the value | Still false; see [state-store.md](state-store.md#what-was-checked-of-rocksdb-1181) |

We first chained the batches by number to detect gaps, and synced each one. Doing without RocksDB's log removed all three faults and that code, and was faster, since a round's rows go into an empty memtable in order.

## Catching up

The receiver lists its files by bucket, length and a digest of their frames. The source leaves out those that match, and for an open file sends only the frames after the receiver's last. A test shows that an absence of 30 blocks costs the same,
within a tenth, with 100 blocks retained as with 2,000. Replicas that migrated from 1.0.0 at different ops have different files; their digests differ, so those buckets are copied whole.

| Question | Rejected | Chosen |
|---|---|---|
| How are equal files known? | By op ranges, which a restore or a migration makes ambiguous | By content |
| Who sends? | Any member, the whole snapshot: the primary would not know to keep the log that follows it | Another member sends the sealed files, and then the primary sends the rest. It keeps its log only for that short second step. |
| How fast? | 60 MB/s, fixed | Four transfers with one chunk of 1 MB in flight each, so the network or the disk sets the pace. Moves get 30 MB/s. |
| After a failure? | Start again | Whole files are kept for 30 s, and offered to the next source |

Permanent rows are still sent whole. For 9 million customers that is about 190 MB and 33 s of CPU at both ends together, by `StoreBench` times four, however long the absence was.

A node of five on one machine was wiped under 6,000 large orders a second. It took its 64 groups, about 485 MB, in 4.1 s from a cold start, with a clean audit. That is 120 MB/s, where 1.0.0 reached 55 on other machines,
and a fifth of what `dd` then synced on that disk. Other work shared the disk, and all transfers stood still together four times, for half of that time; between those pauses they ran at 240 MB/s. The pauses were not traced.
A second run, with 1,018 MB, took 6.2 s: 165 MB/s, a third of it from other members, against 722 MB/s for `dd`. The clients' p99 rose from 25 ms to as much as 457 ms in single seconds around its end, which was not traced either.
**So 70% of the disk's speed is not reached.** It is more than a network of 130 MB/s carries, but no run crossed a real network. Larger chunks, or two in flight for each transfer, are the next thing to try.

## Migration

The old rows are copied into a new store beside the old one, through the ordinary write call, and replacing the catalog commits that. Converting in place would need less disk, but would leave a layout that neither release
could read after a crash. A crash makes the copy begin again, which costs time and nothing else. A test kills real processes at four points of it.
A store that release 1.0.0 wrote under Larkfield's load went from 45.5 MB to 33.2 MB. No larger one was tried.
