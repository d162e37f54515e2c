# Storing open effects without opening them

Status: partly replaced by [Late work and effects in flight, at no extra cost](recent-effects-written-once.md).

## The problem

Writing the store took 38 µs an order on five nodes, against a budget of 12. About 16 of them went on effects that were merely in flight at a
checkpoint, about 1,150 in a group. Every replica unpacked their tails (4.8), encoded and compressed them as pages (3.6), and four seconds later sought those
pages in RocksDB (4.2), only to delete them. Nearly all of those effects close within two seconds.

## How it was measured

The entries of one node were captured at the peak's rate for each group, 1,250 orders a second. A throwaway program replayed them into real stores of 16 groups. It loaded
two to four versions of the code side by side, and let them take turns at each checkpoint, so that the host's changes of speed hit all alike.
Figures are the writing thread's CPU in µs an order, times five. They leave out RocksDB's own threads. Equal code differed by about 0.3.
Each row compares versions of one run.

| Change | Applying entries | Writing | |
|---|---|---|---|
| **Recent effects stay in their tails** | 19.0 to 10.1 | 15.0 to 15.7 | Kept |
| Permanent rows in a `HashMap`, sorted once by comparing keys | 10.1 to 10.7 | | Lost to the `TreeMap` |
| **The same, sorted as numbers, four bytes of key at a time** | 10.0 to 9.3 | | Kept |
| **Reused buffers, hashes copied as they are, an index that grows fourfold** | | 17.0 to 16.2 | Kept. That run also had direct writes. |
| Direct writes on backups, and all entries copied before any is followed | 8.3 to 9.3 | 13.6 to 14.0 | Both reverted |
| **Permanent rows batched before the blocks are written,** and no branch in listing an index | | 13.2 to 12.1 | Kept |
| **All that was kept** | 18.1 to 8.3 | 14.1 to 12.1 | |

The last two rows come from a run in which other programs took 5% of the cores. On five nodes, with 28 groups at 35,000 orders a second, a profile gave the writers 18.5
before the last change. The 38 was taken at 80,000 with 64 groups, while the page cache was still growing, and about 3 of the difference is that.
**The budget of 12 is missed.** What is left is flat: the kernel's writes and syncs 2.6, the open index and its sort 2.6, RocksDB's batch 2.7, following the steps 3.4.

## Where effects in flight go

| Option | |
|---|---|
| **One row for each group, with the tails as they are** | Chosen. It is atomic with the checkpoint, and snapshots, scrubbing and restores need no change. It reads as each destination's last page. |
| One page for each destination that is not compressed, under a fixed key | Not built. It saves the seeks and the compression, but still unpacks every tail, for 70 bytes an order against 125. |
| The tails in files of their own, or as rows of a bucket that expires at once | Not built. We priced it at 1 to 2 µs less than the row. A reader would race with the file's deletion, and the simulator's model would need pointers. |
| The tails alone, with a pointer to their block's stored rows | A tail is compressed against those rows, and repacking a file may rewrite them in the same checkpoint. |
| Tails in place of pages, for a backlog too | A waiting charge would keep its whole entry: about 600 bytes, against 137 in a page. 24 million would take 15 GB a node. |

So pages stay, for effects that outlast a checkpoint and for outages. An outage shows in that nearly every tail holds an open effect, where usually a fifth do.
**A backlog therefore still lives in RocksDB,** whose compactions copy it.

The row has two side effects in RocksDB, which its source showed and the replay did not.

- A row of 600 KB would share a block with the small rows before it, and every read of those would load it. A `block_size_deviation` of 99 gives it its own.
- Level 0 is merged when it has 24 files, but also when it is as large as the base level may be. At peak a round now adds about 48 MB in place of 18, so the base level would have been rewritten twice
  as often. By [the earlier figures](full-disks.md#which-compaction) that is about 2 µs an order with 9 million customers. The base level is now 1 GiB, and a compaction may need 2 GB of room in place of 1. This was not measured.

## Direct writes

The first profile showed 3.4 µs of the kernel zeroing new pages of its cache. A program in C wrote and synced pieces of 896 KB, in ns a byte:

| Through the cache | The same, then `POSIX_FADV_DONTNEED` | Over cached pages | `O_DIRECT` |
|---|---|---|---|
| 1.48 | 1.80 | 0.77 | 0.56 |

"Write a backup's blocks past the page cache" wrote whole pages direct, and both ends through the cache. The replay showed no gain. Nor did a running cluster, where
half of the groups wrote each way and each half took 3.6, although that cluster was overloaded and its pieces were small. The zeroing seems dear only for memory that a virtual machine has never touched: once files expired,
all writes through the cache took 1.5 µs. A new primary would also have found none of its recent orders cached. It is reverted.

## Reads

Reading an old order takes about 85 µs, and 50 of them are zstd on two blocks, with cold code and cold tables. The same block takes a third of that in a warm loop.

| Tried | Result |
|---|---|
| **Keep each file's dictionary once it is read** | One read in three goes. Reading frames fell from 2.1 to 1.2 µs an order, in profiles of different runs. |
| Two copies of the digested dictionary in turn, so that zstd takes it for cold and prefetches its tables | Slower: 146 µs against 133 for a row with all caches emptied |
| Keep each index's last page, since an order's two records lie together | 1.6 to 1.2 in the same two profiles, within their noise. Not kept. |
| Decompress only as far as the row | Not built. zstd decodes a block as a unit, and a store's block is one of those. |
| One filter in front of a group's key maps and open indexes | Not built. An absent key costs 1 µs in about seven tables. We guess that it would save half, for a second structure to rebuild at each expiry. |

Reads took 14 µs with their decompression, against 18 before, and part of that is fewer look-ups by the primary. **Their budget is missed too.**

## The log writer

It was left as it is. Its cost is that of a sync and not of its bytes, and is 7 µs an order at peak. A sixth of it writes the segment's inode, because the test machine's ext4 has no journal and the write changed its time.
