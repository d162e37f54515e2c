# Disks that fill, and sectors that cannot be read

Status: in force.

[Operations](../../../docs/disks.md#when-a-disk-fills) describes the result. Figures are from single runs on a shared 32-core machine.

## The problem

Tests on small disks, with real nodes, showed four ways to stop a cluster that had only been asked to store data.

- Universal compaction may rewrite the whole store, and needs that much free space. The reserve was 512 MB whatever the size. Replicas hold equal data, so a majority filled its disks and halted together, again at each restart.
- The upgrade from 1.0.0 filled the disk in the same way. Its writers then waited inside RocksDB for a recovery that never came.
- Backups with under 128 MB free took no entry. The expiry watermark travels in entries, so nothing expired, and no read was answered.
- A node with no space could not start, although 350 MB of its disk was an unfinished compaction's output.

The simulator missed all of it: its full disk reported no space and accepted every write.

## Which compaction

A throwaway program drove RocksDB alone with the peak's permanent rows: 64 groups, Zipf 0.9, 320,000 orders and one flush a round, for 192 rounds.
It let compactions finish between rounds. CPU is that of flushes and compactions on one replica. A read is a `get` of a customer, with the cache of 384 MiB, on a busy machine.

| 9 million customers, 298 MB | CPU, µs an order (two runs) | Compacted, MB | Sorted runs | A read, µs |
|---|---|---|---|---|
| Universal, 8 runs (before) | 1.13, 1.08 | 2,389 | 4.9 | 13.5 |
| Levels, 8 files in level 0, base of 256 MiB | 1.84 | 4,682 | 5.5 | |
| Levels, 16 files, base of 512 MiB | 1.44, 1.39 | 3,539 | 8.5 | 14.8 |
| **Levels, 24 files** | 1.23, 1.13 | 2,359 | 12.5 | 14.8 |
| Levels, 32 files | 1.05, 0.98 | 1,769 | 16.5 | 15.6 |

With 36 million customers and 384 rounds, universal took 1.47 µs an order and 20.3 a read, and levels with 24 files took 1.68 and 25.0.
**So levels are not free:** at the target size they cost about 0.07 µs an order and replica, and a tenth more for a read that reaches RocksDB. They buy a bound.
One compaction runs at a time. It reads level 0 and the base level, or about 512 MiB below those, however large the store is.
Universal compaction with a reserve as large as the store would have kept the old cost, and wasted half of every disk.

Level 0 has no limit, because stalling a checkpoint would refuse commands. So the need is measured, and not assumed. Commands stop when the free space,
less that need and twice the log that awaits a checkpoint, is under the reserve. Three nodes on disks of 2,000 MB then took 911 MB of records, and the fullest held 1,532 MB.

| Question | Rejected | Chosen |
|---|---|---|
| What stops a compaction when something else takes its room? | The file manager's space limit. It does not look at what other programs take, and cannot stop a compaction that has begun. Not built. | `abortAllCompactions`, from a thread that looks four times a second. It also deletes the unfinished output. |
| Does the upgrade run without compactions? | A store of 100 GB would then begin with 1,600 files in level 0. | It runs under the same guard. A store of 1,911 MB with 2,876 MB free was upgraded, and 774 MB were always free. |
| How is a background error noticed? | A listener. The Java binding names only four reasons for an error, and none for the manifest or for a flush with no log. Not tried. | That thread polls RocksDB's count of errors. Every later call then throws, and the host makes one five times a second. |
| How does a writer avoid waiting for ever? | | It never waits inside RocksDB. A stalled write is refused and tried again, and so sees the failure. |
| How does a boot get space? | Opening RocksDB read-only to find its garbage. That needs a sync of its manifest first, and helps only where there is garbage. | A ballast file of 8 MiB. Given up, it lets the ordinary boot reach the point where it deletes garbage. A node with 0 bytes free and a stray table of 350 MB started. |

## What a full group still does

A backup cannot pick out the entries that carry the clock, since it must take the log in order, and an outcome may come first. It cannot take everything either:
if it alone is full, the others go on taking commands. So it takes entries exactly when the group cannot do without it. By the same test of the same heartbeats,
the primary is then refusing commands, and only owed work and deletions remain. No message or format changed.

**The limit:** outcomes and deletions are not refused, so enough of them can use up the reserve. Below 16 MiB the group then stops until it is given room; it does not halt.
That proved wrong for [a large backlog](backlog-on-a-full-disk.md).

A command that makes room is known only once its handler has run. The first rule, that it writes nothing but deletions, would have refused the test application's deletions, which also update a count.
The rule is now that it deletes a record and leaves fewer bytes. On one real node, deleting three quarters of 1,180 MB of records left 473 MB of files 6 s later.

**A wrong guess: 128 MB would do as the point at which snapshots stop.** A scripted simulation filled a disk anyway. Space is measured five times a second, and RocksDB buffers two memtables first.
Both snapshots and entries now stop at 256 MiB.

## Unreadable sectors

Java gives EIO only as text in the machine's language. But a failure to open a file has its own exception types, so any other failure of a read, three times running, is damage.
RocksDB gives up after one failure, and names the file in words of its own. Semel then reads that file itself, under the same rule.
With a library that fails one sector, real nodes took a new identity for a block file, a table and a log segment, and named the file.

## Memory

| Before | Now |
|---|---|
| A key filter counted as nothing until it was built, and its build listed every hash first. 12 million rows killed a heap of 256 MB at each start. | The keys are counted, the budget decides, and hashes go straight into the filter. Cursors no longer copy values that nobody asks for. |
| Open files' indexes, up to 5 MB a group, were outside the budget. | They come out of it first. Past half of it, the largest are sealed early. Those replicas' files then differ, so a snapshot copies more. A limit by the number of groups would have kept files equal, but is no bound for a small heap. |
| A key in 200 files took 200 cells of one probe run. | It takes one, with an upper bound on the last file's position. The gain was not timed. |

## RocksDB's options, against its own documentation

Read in `options.h`, `advanced_options.h` and the Java binding's comments, from a recent source tree that is not exactly 11.8.1.

| Option | Finding |
|---|---|
| `memtable_insert_hint_per_batch` | **Removed.** It keeps one hint for each memtable, but a memtable has a second list for range deletions, so a batch with both corrupts memory. The documentation does not warn of that. It acts only when writes overlap, which is why the crash was rare. What it gained was not measured. |
| `max_compaction_bytes` | Only an aim, not a guarantee. That is one reason why the guard watches the free space too. |
| `max_background_jobs` | Now 2, for one flush and one compaction |
| `max_manifest_file_size` | No longer a limit, but the least size at which the manifest is rewritten. Harmless. |
| `max_open_files` of -1 | Every table is opened at boot and stays open: one descriptor for each 32 MiB. While compactions lack room, each flush adds one more. |
| `disableWAL`, `avoid_flush_during_shutdown` | Unflushed writes are lost, as intended. With one column family, no atomic flush is needed. |
| `allow_write_stall`, `no_slowdown` | A flush may stall writes, which then fail as incomplete and are tried again. |
| `rate_limiter`, `bytes_per_sync` | Flushes go before compactions. Neither bears on durability. |
| `allow_fallocate` off | Right for btrfs too, where preallocated space is never freed. |
| `avoid_unnecessary_blocking_io`, `compaction_readahead_size`, the limits of the info log | As assumed |
| `HyperClockCache` with no estimate of an entry's size | The binding still calls it experimental. It is slow if most of a shard is pinned, and level 0's filters and indexes are. That could matter with thousands of files in level 0, and was not tried. |

## As built in 2.0.0

| Free space | What happens |
|---|---|
| Less than all of that | Commands get 429, unless most other nodes have room and take the groups over. A third party gets only as many calls at a time as memory and the space above 256 MiB could hold answers of 64 KiB for. While calls that cannot be repeated are in flight, only memory counts. Queries, retries, outcomes and expiry go on. So does a command that emits nothing, and either purges its key, or deletes a record or a timer and frees more than it writes. So does a timer or a message whose command leaves fewer bytes than it took itself. |
| Under 256 MiB | The node copies and compacts nothing, and takes entries only for groups that cannot commit without it. A jar that would leave less is refused, unless it takes under a sixteenth of the free space. |
| Under 32 MiB plus 512 bytes for each such effect | Outcomes wait. Open effects' records are written again, so that all others can expire. |
| Under 32 MiB | That stops too, deletions get 429, and the cluster map cannot change. Queries and retries go on. |
| Under 16 MiB | It takes only entries that start a view or expire records. |
| None | A write fails, and the node halts with exit code 70. |

So a backlog drains on a full disk if its outcomes write under 512 bytes each. Larger outcomes drain in steps as their writes expire, provided that their keys' records take under 512 bytes for each effect. Otherwise they wait until you make room.
