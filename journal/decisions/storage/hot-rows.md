# Hot rows stay out of RocksDB

Status: in force.

## The problem

The store's writers took 35 µs an order on five nodes, against a budget of 9. Short runs hid the worst of it, since they end before RocksDB's first compaction and have few customers to read.

A throwaway program replayed a real archive into a real store: 16 groups at the peak's rate each, with their share of 9 million customers loaded and 60 s of retention.
It timed 24 rounds, which is one cycle of compaction. Figures are µs an order on five nodes. Each pair of rows ran side by side on a busy host, whose speed changed between pairs.

| Pair | | Applying | Writing | Flushes | Compactions | All | Reading a customer, µs |
|---|---|---|---|---|---|---|---|
| 1 | Everything in RocksDB | 9.8 | 14.0 | 4.3 | 8.9 | 37.7 | 10.3 |
| 1 | Recent effects in a file | 8.2 | 14.7 | 2.4 | 6.8 | 32.8 | 10.0 |
| 2 | Recent effects in a file | 8.5 | 15.8 | 2.4 | 6.8 | 34.3 | 10.1 |
| 2 | **Also small rows in a log** | 8.8 | 13.8 | 0.2 | 0.1 | 23.7 | 2.0 |

Together that is 0.6 of the cost, and the loops save 6 µs more on reads. The middle design is the commit "Try keeping only the recent effects out of RocksDB".
Both new ones include a quicker sort of a file's index, key maps that grow by more, and more kept buffers. Those three gained 0.7 together, and were not run apart.

The replay ends before a log is first cleaned. `StoreBench permanent` ran 240 rounds or more, twice, with cleaning, for one replica:

| Customers | RocksDB | The log in front of it |
|---|---|---|
| 9 million | 1.86 and 2.15 µs an order | 0.48 and 0.56 |
| 45 million, whose rows outgrow the logs | 2.03 and 2.68 | 2.19, and 2.23 once evicted rows were sorted as numbers. Just after the loading it was 7.6 against 4.3. |

**So the gain ends at about 14 million small rows that are in use,** for 64 groups. It costs a node up to 160 MiB of heap, and by arithmetic 0.5 to 1.3 GB of files that are not compressed, which a boot reads.
Opening a store with 9 million customers took 0.6 s before and 2.5 s after. Groups now load side by side, which makes it 1.2 s on four cores.

One group was given 2 million orders that never expired, more than its share of 100 million. After the first fifth, each took 4.8, 4.3, 3.5 and 4.2 µs an order, against 6.5, 6.0, 6.7 and 6.7 before.
So writing does not grow with the store. A whole node of that size was not run, nor was a short page cache. The cliff is at about 100 to 150 million orders for a heap of 4 GB, where a primary's key maps no longer fit. [Large stores](large-stores.md) has later figures.

## At the peak

The headline benchmark ran for 40 s on 32 cores, three times each in turn, with no customers loaded. Both builds were overloaded, and every audit was clean.

| | Store's writers | All | Refused | Longest wait, s | Memory a node |
|---|---|---|---|---|---|
| Before, `5d0bd043` | 62.7, 44.2, 48.0 | 350, 358, 314 | 27, 25, 12% | 8.6, 8.4, 8.1 | 5.4 GB |
| After, `be8a67b2` | 27.1, 38.5, 32.4 | 261, 313, 316 | 3, 11, 15% | 20.0, 11.0, 7.0 | 4.9 GB |

Both cost more than in the replay. We guess that effects outlast checkpoints under overload and are then unpacked into pages, as an earlier overloaded profile showed. The wait of 20 s was not traced.

## Why it had risen from 23

Two fixes just after `e92b62ad` were never priced. "Admit rows, pages, answers and log by their plain bytes" turned zstd on in RocksDB, which then compressed the recent effects a second time.
"Check files on the disk itself, and bound repacking and sorting" went back to comparing keys. In profiles of both builds, flushes went from 8 to 12% of the writers' time, seeks from 2 to 4%, and sorting from 2 to 5%.
Entries also grew by a sixth. The step that was once seen between two later commits has no change to the store in it, apart from those bytes. Its runs were on different hosts.

## The options

| For permanent rows | Verdict |
|---|---|
| Tune RocksDB | It takes about 0.5 µs each time that it touches a row, and touches 2.8 rows an order: the memtable, the flush, level 0, and all 9 million every 96 s. |
| A table in memory that drains into RocksDB | Not built. Rewriting the base level stays, so we priced it at 6.5 against 9.2, for 256 MB. |
| Rows of a bucket that never expires | Not built. A read would open an index page and a block, and the primary would compress them on its loop. |
| **A log with an index of 8 bytes a key** | Chosen. A write is an append and one cache miss, and a read is one system call. What does not fit goes to RocksDB, so no size is worse than before by much. |

The index keeps 37 bits of a hash and no keys. Trusting a longer hash would lose a row now and then, and chaining versions would make the hash a part of the format.
Instead a look-up that finds another key reads the whole file, about once in a million times.

| For effects in flight | Verdict |
|---|---|
| Checkpoints that trail, and leave out what has closed since | Not built. It could save the 2 µs that the file still costs. But a snapshot or an archived checkpoint would be whole only with the log after it, and a take-over would have 2 s more to apply. |
| **A file beside the blocks** | Chosen. Snapshots and the archive still carry it as a row, so their formats are unchanged. |

**A wrong guess: a reader may see the log's old row for a moment after the ordered store has moved on.** A new primary reads the stored op from the ordered store and skips entries up to it, so it would have missed a write.
`aReaderNeverSeesPartOfACheckpoint` caught that. A look-up that overlaps a commit now waits for it, off the loop.

## What is left, and its limits

From a profile of the replay that came to 19. The limits are estimates: 0.8 ns for a byte through the page cache, 0.1 for a copy, 10 ns for a step and 20 for a cache miss.

| Layer | An order has | Now | Limit |
|---|---|---|---|
| Following steps | 14 steps, and one copy of the entry | 5.3 | 1.2 |
| Indexing blocks: the open index, its sort, key maps | 8 hashes | 4.3 | 1.8 |
| Framing and writing blocks | 520 bytes | 4.5 | 2.3 |
| Effects in flight, and their pages | 150 bytes | 2.7 | 0.8 |
| Small rows | 0.55 rows | 1.2 | 0.3 |

**The budget of 9 is missed,** by a factor of two in the replay and of three at the peak. Backups could skip their open indexes and key maps for 3 µs, but a new primary would have to build them first. The log's writer takes 6 to 7 against its budget of 6, and was left alone.

## Compression

A primary compresses 2 KB for each order. Captured blocks were compressed again, with the caches emptied between entries. Equal settings differed by 1.4 µs.

| | µs an order | Bytes |
|---|---|---|
| Level 1, with a dictionary of tables | 10.3 to 11.7 | 546 |
| No dictionary | 10.5 | 548 |
| Nothing under 512 bytes | 9.4 | 550 |
| A table of 512 places | 11.1 | 658 |
| Level -1 | 8.2 | 630 |
| Level -1, no dictionary | 7.2 | 631 |
| Level -4, no dictionary | 6.4 | 724 |
