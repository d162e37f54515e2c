# The state store

Status: replaced by [A store that keeps blocks as they are](block-store.md).

This is the store of release 1.0.0. [The block store](block-store.md) has replaced it.

Every order writes about four rows on five nodes, and its primary looks up three absent keys and one present
key on an event loop. Expired rows must leave in bulk. The aim was 5 µs an order on each replica.

## Measurements

`experiments/storage/run StoreBench KIND 30 60`: 9 million customers, then 14.4 million orders in checkpoints
of 480,000, with a retention of 60 s. CPU is the whole process's, collector and compaction included, less the
making of the rows. One run each, three at a time, on a 32-core machine that was busy with other work, so the
figures are high and only their differences count. A look-up's time includes the fetch after a miss.

| Design | Write, µs an order | Absent / present key, µs | Orders that miss memory | Written, bytes an order | Longest round |
|---|---|---|---|---|---|
| Memtables, atomic flush, RocksDB's filters | 8.8 | 19.3 / 7.0 | 29% | 412 | 6.5 s |
| **Ingested files, filters in Java, LZ4** | 9.3 | 1.1 / 10.4 | 2.9% | 431 | 4.0 s |
| The same with no compression | 7.9 | 1.1 / 10.5 | 2.9% | 778 | 4.0 s |

A second batch, five at a time on a machine that was busier still, after the write path had been tightened.
`TUNING` patches the settings. The times of rounds meant nothing at that load.

| Change | Write, µs an order | Absent / present key, µs | Orders that miss memory | Written, bytes an order |
|---|---|---|---|---|
| **None: tiered, 8 runs of permanent rows** | 7.4 | 1.4 / 10.7 | 2.8% | 432 |
| Levelled compaction of permanent rows | 7.3 | 1.5 / 10.7 | 3.1% | 435 |
| Tiered, 3 runs of permanent rows | 10.5 | 1.4 / 10.3 | 4.3% | 632 |
| zstd instead of LZ4 | 9.4 | 1.5 / 10.7 | 2.9% | 319 |
| Retention of 7 days: all 14.4 million orders in one bucket, compacted once | 10.7 | 1.2 / 10.8 | 2.8% | 655 |

Levelled and tiered could not be told apart in 90 s of orders. Fewer runs did not make a present key cheaper, which
was the guess; where those 10 µs go is not yet known.

The aim of 5 µs is missed.

- **A wrong guess: ingestion would halve the cost of writes.** It did not. It saves the skip list, but the
  changes stay on the Java heap until the flush, and are read twice with cold caches. A profile gave, in µs an
  order: compaction of the permanent rows 1.5, LZ4 1.3, indexing the run 1.2, calls through JNI 0.8, staging
  0.7, and the rest in building files, the kernel and the collector. What it does buy is a shorter round, no
  write stalls, and checkpoints that become visible at once without a lock.
- **Absent keys were the real cost.** A key can be in any bucket, each bucket is 10 or more uncompacted runs,
  and each run's filter is wrong once in a hundred. Three absent keys cost 58 µs an order. A filter for each
  group and bucket, in Java, makes that 3 µs. The filters may take 512 MiB; without one, look-ups go to RocksDB.
  The first limit, 192 MiB, was [too little for a day's orders](../../measurements/speed/separate-machines.md#thirty-minutes).
- **Which filters to keep.** 512 MiB covers about 35 million orders, and a week has 98 million. But only a primary looks keys up,
  and a node leads a fifth of its groups. So when room is short, the filters that nobody has asked lately go first, and come back by a scan
  once they are asked. That should move the limit to about 175 million orders; we checked it with the budget cut to 14 MB, not at that size.
  The first try counted every read as use and saved nothing, since a backup reads one row at each checkpoint. The price is that
  a new primary of so large a store starts without its filters.
- **LZ4 stays on for expiring rows.** 1.4 µs buys 45% of the disk and of its bandwidth, which the log's syncs share.

## Decisions

- **A column family for each bucket, shared by all groups.** One for each group and bucket would be about 500
  families, each with its own small files; that was not built. So that one held group cannot pin the rest, a
  family of which a third is dead for 20 flushes is rewritten.
- **Atomicity by a catalog file.** The Java API ingests into one family at a time. The files are staged and
  synced, the catalog's rename commits them, and a boot finishes the ingestion.

## What was checked of RocksDB 11.8.1

| Assumption | Finding |
|---|---|
| `keyMayExist` says when it has not found the value | **False.** With an index block out of the cache it reports an empty value as found. The property test caught it after a restart; [pull request 12935](https://github.com/facebook/rocksdb/pull/12935) describes it. An empty value is now treated as not in memory. |
| `SstFileWriter.finish` syncs the file | Yes, by `strace`. It does not sync the folder, so the store does. |
| Ingestion is durable when it returns | Yes, by `strace`: link, sync of the file, of the folder and of the manifest, and only then the unlink |
| A damaged manifest is refused | A shortened one need not be, since it looks like a crash. So each flush stores its number in RocksDB, and a boot compares it with the catalog's. |
| An iterator throws on damage | It only ends; the store asks for its status |

## Rot

At first the only reader of a backup's rows was the scan that builds the key filters after a boot. It ran while the
node already voted, stopped at about 60 million rows, and never ran again.

- **No wrong answer can follow.** Every read checks its block, a filter is used only after a complete scan, and a
  snapshot is read through the same checks. A vote rests on the log, which is checked whole at boot.
- **A loss can.** The log behind a checkpoint is freed, so a rotten store is a lost copy that still counts as a
  sound one. Rot could gather on three nodes over months and show all at once, when they were next read.

So finding it soon matters more than finding it before the first vote. `SstFileReader.verifyChecksum` took 41 to 83 ms
for a 257 MB file in the page cache (three runs), so the disk sets the pace. A week of Larkfield's orders is about
44 GB a node, which a disk must read at 1.5 GB/s to fit in a restart of 30 s. A boot therefore checks for at most 3 s, plus
the file that it is in, and a thread checks the rest, and everything again six hours after each pass. A block that is in the page cache
is checked there, not on the disk.
