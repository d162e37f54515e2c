# Late work and effects in flight, at no extra cost

Status: in force.

## The problem

[Recent effects](recent-effects.md) stay in their tails for one checkpoint. Two things were dear.

**One logged answer sent all of a group's open effects into pages,** on five replicas, since a tail cannot hold an answer. Answers are logged when a loop is late, so the work came when there was least time.
In a profile of an overloaded peak, the store took 36 µs an order for 18. Unpacking, compressing and seeking pages were 14 of them.

**A tail can be read only with its block,** so each was stored with a second copy of that block: 150 of a replica's 1,640 bytes an order.

## What was built

| Change | Gain by itself |
|---|---|
| Answers lie beside the tails, in the same row | No effect is unpacked for an answer. In traces of the overloaded peak the store took 3.3 to 4 cores before, and 1.1 to 2.2 after, with all of this page. |
| A round counts as a backlog only if most earlier effects have stayed open | A queue that has just begun to lag no longer looks like an outage. Not timed alone. |
| The store keeps the repeated blocks in their own files, and holds those | In a replay, the five stores wrote 3,090 bytes an order for 3,485. The CPU was the same: fewer bytes are written, and more reads are made. |
| Rounds of 4 s at the peak, where they were 2.9 | A quarter fewer rounds, and so of these rows. It is part of [even checkpoints](even-checkpoints.md). |
| Indexes are sorted, written and read in arrays that are kept | 5.7 KB of allocation an order for 9.0 in that replay, and no time |
| Pages' keys stay out of the filter of permanent keys | Absent keys that the filter sent to RocksDB took 1 µs an order on the loops. Not timed after. |

The row's value is unchanged for all who read it, so snapshots and the archive know nothing of this. The earlier page feared that a repack would move the blocks. The row has a hold of its own on each file, and a block whose file is repacked in the same checkpoint is simply copied.
An erasure already ends by moving the row into RocksDB, which lets those files go.

## Where the bytes go now

For one replica and one order of the plain jar. The first column is from [an earlier trace](../../measurements/speed/the-disk-at-the-peak.md), and the second from replays, so single rows are good to about 10 bytes.

| | Before | Now |
|---|---|---|
| Entries, and their records in the log | 810 | 735 |
| The log's padding, and its inode at each sync on ext4 with no journal | 50 | 35 |
| Zeros in new segments | 2, and 28 or more while the log grew | 0 |
| Blocks with their hashes, and indexes | 590 | 450 |
| Effects in flight | 150 | 50 |
| Row logs, rewritten pages of files, inodes | 40 | 50 |
| **Five replicas** | **8,200** | **6,600** |

The entries and blocks shrank by other changes. **The target of 6,200 is missed.** The peak takes 105 MB/s of a node's disk, which fits in 125.

## Not built

| Option | Why not |
|---|---|
| The log's segments as the store's blocks, for 2,000 bytes less | Segments hold all groups, so they must go within the erasure delay, and the blocks of any longer retention would be copied after all. It would help the benchmark's 60 s, and not Larkfield's 30 days. A log that is never recycled also has slower syncs, and keeps twice the bytes for each order. |
| An index that names a repeated hash once | About 110 bytes. Replicas must make equal files, so the form would have to follow from each block. |
| Checkpoints that leave out the effects that later entries close | 250 bytes. A checkpoint would be whole only with the log after it. |
| Reading only the tails that outlast a round | 1.3 KB of allocation and about 1 µs. Rows would need reads in parts, each with a checksum. |
| One Bloom filter in front of a group's key maps | About 2 of the 3 µs that absent keys take. It needs half as much memory again as the maps, which a large store lacks. |

## The writers' CPU

It has not fallen. It is about 21 µs an order at the peak, against a budget of 10, and about 31 until the first files expire. That difference is the kernel clearing pages for its cache, in a virtual machine whose host must first supply them.
Backups could drop their pages at once, but a new primary would then read its recent orders from the disk. The rest is flat: following steps 4, indexes 3, the kernel's writes and syncs 6.

**Tests.** `PageRewriteTest`, `ApplierTest`, `BlockStoreTest`, and the store's model, whose transient rows now repeat blocks through crashes, expiry and snapshots. The simulator's seed 2 catches the planted mistakes 14d and 21r.
