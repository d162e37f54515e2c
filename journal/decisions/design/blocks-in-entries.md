# Entries that a backup does not unpack

Status: in force.

## The problem

Each of five replicas unpacked, folded, sorted and recompressed every order: 63 µs of the 286 that an order cost.
A new primary did the same for all the log above its checkpoint before it served.

## How it was measured

The engine and Larkfield ran one group on one thread, in simulated time, with the load generator's orders, the reference
delays and a checkpoint every 4 s. The group took 1,250 orders a second, which is its share of the peak, in entries of five orders.
The machine was busy with other work, so times vary by a quarter and only runs made side by side compare. Bytes and counts are exact.
"Apply" is what each replica does with the entries before the store is called.

| An order | One frame, unpacked by all | Steps and blocks |
|---|---|---|
| Apply, µs | 7.9 | 1.9 |
| Allocated by that, bytes | 3,819 | 1,279 |
| Changes to RocksDB | 4.3 | 1.15 |
| The whole primary, µs | 45 | 42 |
| A take-over with 4 s of log, ms a group | 28 | 9 |
| Bytes in the log | 563 | 639, and 629 once hashes had 6 bytes |
| The same with 1.4 orders an entry (8-byte hashes) | 607 | 691 |
| The same at 162 orders a second, one decision an entry (8-byte hashes) | 686 | 867 |
| Bytes of payload that the store keeps, at peak / at 162 a second | | 337 / 437 |

With the default lifetimes an order and its idempotency record fall into two buckets, and so two blocks. That added 1 byte at
peak and 38 at 162 a second. Five nodes sent each backup 654 to 663 bytes an order at 30,000 orders a second, and 609 at 70,000.
At low rates the log is above 700 bytes an order, where it is also a few hundred kilobytes a second.

A wrong guess: an order was thought to write three rows with a lifetime. It writes six, since its progress is rewritten after
each of four answers. So hashes were cut from 8 bytes to 6.

## Calls' bodies

They repeat the order, and are of no use a second later. So a block and its calls are one zstd frame, flushed after the rows.
The store keeps the part before the flush, which is 63% of the frame. The flush costs 1 to 5 bytes an order, and no time that could be seen.

Compression alone, over the same blocks, for 13 groups in turn with the cache disturbed between entries, best of seven:

| | 1.9 orders an entry: µs, bytes | 5 orders an entry |
|---|---|---|
| A context for each group | 11.7, 546 | 11.1, 532 |
| **One context for the thread** | 9.4, 546 | 10.1, 532 |
| The same with no flush | 11.0, 541 | 10.1, 531 |
| Each group's own, matches of 6 bytes or more | 13.6, 547 | 10.7, 533 |
| The same, with a table of 4,096 | 10.8, 547 | 8.0, 535 |
| Level -1 | 10.4, 654 | 9.2, 638 |
| No dictionary | 18.2, 689 | 17.6, 586 |

The smaller table may be worth 1 or 2 µs, but the binding can set it only on a context that digests its own dictionary, so it excludes the shared context.

That harness flattered it. Five nodes at 30,000 orders a second spent 37 µs an order in the compressor, and 16 at 70,000. A group
seals every few milliseconds, and by then its dictionary's tables have left the cache. With a sleep of 0.2 ms between entries the harness agreed:

| µs an order | About 1 order an entry | About 4 |
|---|---|---|
| A context and a dictionary for each group | 35.0 | 18.3 |
| One context for the thread | 25.0 | 16.6 |
| **And one dictionary for the node** | 17.5 | 11.5 |

So every primary on a node logs the newest dictionary that any of them has trained. On five nodes at 45,000 orders a second,
one profiled run each, in turn, that took the compressor from 26.7 µs an order to 17.0, and the nodes from 262 to 245. Bytes to a backup were 640 and 634.
The p99 wait was 80 ms without it and 100 with it, on a busy machine. The aim of 9 to 12 µs is missed.

Permanent rows are not compressed when they are a small part of an entry, as in Larkfield, so that no replica starts zstd for them.
They are coalesced in a `TreeMap`. The packed table and radix sort that had served for all rows seemed no quicker for these few (1.8 µs against 1.5, in separate runs), and their 400 lines went.

## Who follows effects

About a second's orders have an effect open, so every checkpoint finds some. The options:

| Option | Apply, µs | RocksDB changes | Trouble |
|---|---|---|---|
| **Every replica follows emits and closes, a few bytes each, and unpacks only what is open at the checkpoint** | 1.89, 1.85 | 1.14 | |
| The same, with a checkpoint every 8 s | 1.67, 1.55 | 0.83 | Twice the log in memory |
| The checkpoint trails the log by 1.5 s, and leaves out effects that committed entries close | 1.50, 1.57 | 0.68 | The store is not the state at its op |
| The primary writes old effects as rows, and logs a replay point | Not built. The row above is near its best case. | 0.6 | Entries below the checkpoint must survive restarts and travel with snapshots |

At twice the peak, with a checkpoint every 2 s, the first and the third were 2.76 against 2.29 µs, and 1.61 against 0.69 changes.
A change to RocksDB costs about 1.5 µs. So looking ahead would save the five replicas about 5 µs an order at peak, and 9 at twice that.
The guess had been 10 and 18. A profile of five nodes at 70,000 orders a second lay between: of 175 µs an order, unpacking took 5.2,
making effects' rows 1.5, and RocksDB 10 for all its changes, so about 9 could be saved.

Checkpoints every 8 s were tried on those five nodes, in turn with 4 s, one run each, on too few cores to hold the rate. The store's writers
took 26.5 µs against 29.3, the collector 6.1 against 4.1, and the nodes in all 186 against 175. They would also double the log that a new primary applies, so 4 s stayed.

Looking ahead was built as the commit "Leave out of a checkpoint the effects that later entries close", and reverted. A disk that is copied just
after it has installed a snapshot lacks the entries that close those effects. If a restore goes on from that copy, they are open and have no rows.
A replay point has the same gap. With the first option a checkpoint is exactly the log up to its op, the simulator
checks that at every write, and the outbox did not change.

## Memory

A log of a few megabytes can unpack to gigabytes. Blocks stay compressed, so only permanent rows and open effects count, in plain bytes.
A checkpoint that passes 32 MiB starts again with half as many entries, and takes several writes. A new primary that passes 128 MiB
waits for a checkpoint. Counting the log's plain size instead would have made checkpoints three times as frequent for Larkfield, most of whose calls are never unpacked.

## No key order

- **Deletes and changes of lifetime.** Each bucket is a map of its own, and a row that leaves one leaves a tombstone there.
  Letting the newest block win across buckets needs no tombstone when a row moves to a later bucket. But a later move to an earlier one then uncovers the first value.
- **Records of keys with stuck effects** were found by a range scan. Now the top 16 bits of a hash depend only on the app key and the kind of
  row, so its records are one range of each file's index. Scanning whole buckets instead would unpack days of orders for one stuck effect.
- **The secret** is drawn by a group's first primary. The cluster's name would not do, since every effect ID shows it. Replicas
  migrate release 1.0.0's rows before they can agree on anything, so those have the secret 0, and a look-up tries both until they expire.

| Still to come | How it fits |
|---|---|
| Listing a key's records | Permanent ones are a range in RocksDB, and the others a range of hashes. A page in name order must sort the second kind. |
| Timers | Permanent rows under a new first byte, keyed by due time, as effects are by sequence |
| Export | RocksDB in order, then each bucket's files from newest to oldest |
| Erasure | List and delete. The bytes stay until their bucket expires, unless the store rewrites the files that the range of hashes names. |
| Incremental backups | Sealed files never change, so a backup copies those that it lacks, as a member that catches up does. |

**What is worse than before.** Every version of a row with a lifetime stays on disk until its bucket expires, where RocksDB compacted
them. The plan had been to give long-lived rows to RocksDB. But the waste follows from how often a row is rewritten, not from its
lifetime, and Larkfield's orders, which are never rewritten, live for 30 days. The store [repacks a file that is mostly old versions](../storage/block-store.md#old-versions).

## Release 1.0.0

`Version1` makes an old entry's mutations again with today's writer, so only one reader applies entries.
`cli/src/test/upgrade/under_load.py` had that release run five nodes at 1,000 orders a second. One was killed 6 s before the others, and those
0.3 s apart. After the upgrade, 19,817 effects that were in doubt closed with none sent again, all 54,595 orders were read back, and
that release's audit was clean. Of 64 third-party effects, those with keys kept them, and the others stayed or became unknown.

## The simulator

It runs the real block store over files that tear and rot, with a map in place of RocksDB. Half of the seeds have only 16 or 512 hashes,
and some records are larger than a block. Each write, snapshot and boot is read back and compared with the committed log.

| | Mistake | First failing seed | Caught by |
|---|---|---:|---|
| 14 | A new primary misses a close | 2 | An effect is sent again |
| 16a | Blocks lack idempotency records | 2 | A command runs twice |
| 16b | A snapshot lacks a file | 1 | Stored rows differ from the log |
| 19 | An open effect is not stored | 4 | The same |
| 20a | A moved row leaves no tombstone | 4 | A key has values in two buckets |
| 20b | A look-up passes a tombstone | 4 | A look-up differs from the blocks |
| 20c | A new primary misses a tombstone | 28 | A deleted record returns |
| 21a | Keys are not compared | 3 | A look-up differs from the blocks |
| 21b | A search ends at a collision | 3 | The same |

With the new store and workload, mistake 6, a read with no confirmation round, is first caught at seed 1,987, where it had been 227.

Seed 400,730 failed by the check's own mistake. A failed delete halts a node at its store's next write, and the check excused a halt
only while the drive was still failing. It now excuses only a process that was given a failure.
