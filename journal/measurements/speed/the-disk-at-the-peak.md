# What the disk does at the peak, and two designs that did not help

Status: superseded by [Why the peak collapsed on a disk](the-collapse-on-a-disk.md).

## The problem

In [most earlier runs at the peak](the-peak-at-level-6.md) the waits jumped around second 50, while five nodes wrote 700 MB/s to their one disk. The disk was suspected, but nothing showed it.

## The trace

`testing/trace.py` ran the headline benchmark of `8ebad482` six times on 32 cores, for 35 s after the warm-up. Two runs kept all data in memory, on tmpfs. Every audit was clean.

| Data | p50, ms | p99, ms | Longest, ms | Store's writers, µs an order | Log's writer |
|---|---|---|---|---|---|
| On the disk | 21.5, 20.6, 18.9, 20.1 | 101, 87, 81, 92 | 298, 208, 338, 280 | 31, 21, 20, 21 | 6.3 to 6.6 |
| In memory | 22.5, 21.3 | 74, 60 | 247, 181 | 18, 17 | 3.3 to 3.6 |

**No run collapsed or refused an order, here or in the six runs below, so the collapse itself was not traced.** What the runs show is this:

- The peak is not held even with no disk. The loops take 15 to 17 cores, and the median wait is theirs. The comparison is not quite fair, since tmpfs sends every read to a reader's thread, for 12 µs an order.
- The disk adds about 25 ms to the p99. It is 82 to 92% busy, and in the rows of one run where it reached 92% the median rose from 21 to about 30 ms. Later runs reached 92% with no such rise. A host with a slower disk remains the likely cause of the collapse.
- It is not write-back, since dirty pages stay level. The nodes' collectors pause for at most 8 ms, and the host takes at most 0.2 cores. Nothing in the store's threads grows around second 50.
- The first run on a new machine pays 5 to 10 µs more in the writers, probably for memory that the virtual machine has never touched.
- The lab's own processes pause for 10 to 50 ms in most rows, and once for 373.
- In one run, loops waited in `expand_files`, while Linux doubled the table of descriptors. That was left alone.

## Where the bytes go

The disk takes 8,800 bytes an order. The figures for threads are Linux's, and those within the store are from [an earlier replay](../../decisions/storage/hot-rows.md).

| Writer | Bytes | Of which, on each of five replicas |
|---|---|---|
| The logs, by subtraction | 4,290 | Entries 810. Padding, inodes and what a round logs again come to 50. |
| The stores | 3,910 | Blocks 520, effects in flight 150, indexes 70, row logs and padding 40 |
| The lab's ledgers | 580 | |
| Zeroing new segments; RocksDB | 12; 4 | A node that catches up zeroes much more, since its log then grows by about 600 MB. |

Linux charges the logs 5,550, because it counts a whole unit of its cache as dirty when any part is.
So the one large repetition is the blocks: 30% of all bytes, and 36% with their second copy among the effects in flight.

## Leaving blocks in the log

A script wrote as five nodes do, in the commit "Try the disk with blocks that stay in the log, and with copies of them". These are single runs of 7 s on a disk that other work shared.

| Layout | A log's write and sync, p50 / p99 / longest, ms | Time in syncs over 5 ms | Kernel's cores |
|---|---|---|---|
| Recycled logs, and no store | 0.6 / 4.1 / 8 | 1% | 0.23 |
| **Recycled logs, and copies in new files** | 0.7 / 12.9 / 26 | 20% | 0.40 |
| The same, while nothing expires | 0.8 / 7.8 / 28 | 16% | 0.42 |
| Logs in new files that are kept, and indexes | 1.1 / 7.1 / 40 | 17% | 0.43 |
| The same, while nothing expires | 1.2 / 6.0 / 11 | 6% | 0.40 |
| Recycled logs, and copies written over expired files | 0.8 / 5.4 / 17 | 5% | 0.36 |
| Copies in new files, and old ones cut short by 1 MB at a time | 1.2 / 11.5 / 28 | 58% | 0.48 |

A log that is kept cannot be recycled, so each of its syncs allocates blocks. That took back all the CPU that fewer bytes had saved. The median sync was slower, and the tail better only while nothing expired.
A retained order would also take 930 bytes in place of 590, or a cleaner would have to make the same copy later. Only a retention of minutes, with segments recycled after it, would gain for certain.
That is the benchmark's case and not Larkfield's. **So it was not built into the store, and blocks are still written twice.**

## Recycling the store's files

The script favoured this, so it was built, in "Write the store's new files over its expired ones". An expired file waited up to 30 s to be renamed and written over, and what was left of its old bytes was cut off 30 s later.
It passed the simulator and the crash tests. It then ran at the peak in turn with its parent, with 20 s of retention so that files expired.

| | Discarded once files expire, MB/s | Disk busy | Store's writers, µs | All | p99, ms |
|---|---|---|---|---|---|
| Before | 200 to 380 | 84 to 93% | 24.9, 20.1, 19.8 | 231, 227, 222 | 55, 71, 47 |
| Recycled | 20 to 80 | 82 to 94% | 21.0, 19.8, 19.6 | 228, 235, 234 | 71, 108, 87 |

**The guess that discards and allocations held up the syncs was wrong on that machine.** The disk's writes and flushes took as long as before. The change is reverted, since it also kept deleted data for a minute longer.

That build had the first form of [the new key maps](../../decisions/storage/large-stores.md) too, which tripled the work of the readers' threads. We suspect them of the worse p99, and have changed them, but the two were not run apart.

## What is left

The writers take 20 µs and the log 6, against a budget of 15 together. Without any disk they take 21, so the rest is in Java. In a profile at 35,000 orders a second, applying entries took 9,
indexing blocks 4, writing them 3, and hot rows 2.

Reading varints was the largest item of applying, so those of one or two bytes were read without a branch. In a replay of captured entries, with builds taking turns, that took 1.01 times as long. It is not kept.
