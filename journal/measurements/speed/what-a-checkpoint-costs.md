# What a checkpoint costs, part by part

Status: latest.

## The question

The store's writers take 20 µs an order on five nodes, where the bytes alone need 4. The aim was 8 µs, and 700 bytes less. Is there one step whose removal would get there?

## How it was measured

The plain jar's entries, made by the real engine at the peak's rate for a group, were replayed into real stores of ten groups, on a disk and through the trickle. Each group had its own copy of them, and the caches were emptied before each turn.
Variants ran as separate processes, which took turns at each round. Equal builds agreed within 0.3 µs. The machine was overloaded, so **35 µs here are about 20 in a calm cluster.** Figures are for five replicas.

## Ablations

Each leaves needed work out, so it bounds what any design could gain there.

| Left out | The design that it stands for | µs, of 34.8 | Bytes written, of 2,970 | Bytes allocated, of 4,900 |
|---|---|---|---|---|
| Permanent rows | | 8.8 | 430 | 1,050 |
| Indexes and key maps | The primary sends them ready | 6.8 | 305 | 1,020 |
| Writing the blocks | The log's blocks serve as the store's | 6.6 | 1,800 | 0 |
| Following effects, and storing those in flight | The primary logs a summary | 6.3 | 430 | 1,560 |
| The trickle | | 3.6 | 0 | 0 |

**No part is over a quarter.** Reaching 8 µs would take three of them whole. The replay has 50,000 customers a group, so it cleans their rows more often than the peak does. In a profile of the peak, permanent rows are about 3 µs of 20.

Only the log's blocks could meet the target for bytes. [The reason against it](../../decisions/storage/recent-effects-written-once.md#not-built) holds: segments mix all groups and lifetimes, so it gains nothing unless records expire within minutes. It would speed the benchmark and no shop.

## Tried

| Change | µs | Allocation | |
|---|---|---|---|
| **The row of recent effects stays in memory until the next checkpoint,** which used to gather it from about 170 places | 37.2 to 36.1, and 37.0 to 35.6 | 6,180 to 4,940 | Kept. It holds about 0.8 MB for each busy group, and 1.9 MB at most. |
| Expired files are written over, in place of new ones | 35.6 to 35.6 | The same | A throwaway, measured in the first 40 s of expiry. It would also keep expired bytes on the disk. |
| [A table of longs for the permanent changes,](a-table-for-permanent-changes.patch) with two objects less for each row | 36.1 to 36.7 | The same | The table's growth allocates what the objects did. |
| [A turn writes all its bytes to the page cache before it sleeps,](sleeping-after-the-writes.patch) and syncs each file once | 34.1 to 33.7 | The same | We had guessed that sleeping costs cold caches. It does not. The patch also lets more bytes queue at a slow disk. |

Two more were ruled out by reading. Backups cannot skip the open files' hash tables, since a file's count of different hashes decides where it ends, and snapshots compare that count between releases.
Direct writes on backups would make a new primary read 4,000 orders a second from a disk of 3,000 operations.

## What is left

The targets of 8 µs and 6.2 KB are missed, at about 19 µs and 6.9 KB. Rounds of 8 s would halve what is paid for each turn, about 2.5 µs and 200 bytes by a profile, but they double the log that a new primary must apply.
The log's threads take 7 µs, of which 3.3 are the kernel's sync and 0.8 the lab's own delay. They were not changed.
