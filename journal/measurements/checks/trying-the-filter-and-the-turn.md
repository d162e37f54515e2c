# Trying the filter of new keys, lazy blocks and the new turn

Status: latest.

A model that wrote none of them read and tested [the filter](../../decisions/storage/one-filter-for-new-keys.md), `KeyShape`, blocks that are decoded only up to a row, reused read buffers, numbers spelt by words, the echo that rides on an acknowledgement, and [timers that run last](../../decisions/load/turns-timed-by-commits.md).
The commit was 05aba23e5 unless a row names another. The cores were under 5% idle wherever that was recorded, so no time was judged. The scripts were throwaways.

**Nothing broke.**

## Why a false "absent" was not found

- A filter begins under the group's monitor, so each block is either in the files that it scans or added to it by a later write.
- A write adds its keys before it publishes its state. A peek reads the state first and checks it again last, so a filter that was built from a later state cannot mislead it.
- A snapshot and a second hash both drop the filter. Erasing and repacking add no key.
- Shapes are only ever added, and before the rows that have them are published.

## Three real nodes

Eight clients each owned 40 keys and knew what these must hold. They wrote, moved and deleted records with names of up to 132 characters and five lifetimes, purged keys, repeated old idempotency keys and read old records back. A counter in each key showed any second run.
Every run had kills, handlers that stuck and later woke to read and write, and pauses of a primary, with reads waiting in its sockets when it woke. `erasure-delay` was 2 s.

| Also | Records written | Repeats | Records read | Wrong |
|---|---|---|---|---|
| A store of b3d71c79 and the roll from it, a wiped disk, a kill of all nodes; 256 MB | 2.3 million | 19,858 | 237,908 | 0 |
| 128 MB, so that the budget dropped every filter in the end; a retention of 50 s, a wiped disk, a kill of all nodes | 8.3 million | 7,617 | 174,351 | 0 |
| Every group's loop forced to a pace of 5 ms; the syncs of two nodes stalled for 0.03 to 4 s | 1.7 million | 15,939 | 189,889 | 0 |
| **Planted:** the filter misses a checkpoint's keys | | | | 58,034 |

None of the 1,240 reads that were sent to a paused primary, or during a stall, was stale. Histograms of the heaps showed that filters were in use.

## Races in the store

One thread wrote checkpoints and installed snapshots, one built and dropped filters, and two read, on real files. Rows moved between buckets and the permanent rows, and were rewritten within a block. Rounds varied the budget, and had two hashes or colliding ones.

| Build | Reads | Filters built | Snapshots | Wrong |
|---|---|---|---|---|
| Unchanged | 5.3 million | 497 | 139 | 0 |
| Each build of a filter slowed by up to 0.3 s | 4.5 million | 230 | 125 | 0 |
| The same, **planted:** a filter misses the keys that come while it is built | 0.7 million | 18 | 14 | 9,991 |

Without the slowing, 58 filters did not show that mistake, so the first row says little about that window.

## Numbers

Every number below 100,000,000 was spelt as the JDK spells it, and read back. Of three million strings of digits, signs and stray bytes, all that the fast reader took as a `Long`, `Integer`, `Double` or `BigDecimal` were valid JSON with the JDK's value. 100,000 records with edge values were spelt as Jackson does.

## The record checker

Each run had five members to a group, and all faults but those that its seed or the table leaves out.

| Seed | Commit | Run | Verdict |
|---|---|---|---|
| 4711 | 05aba23e5 | A restore, with TLS. Only 102 commands were acknowledged under faults. | Holds |
| 4712 | 05aba23e5, with the forced pace | Healing, 32 groups, HTTP/2 | Holds. Its notes had 19 silences of up to 21 s, and 7 first calls that took up to 33 s. |
| 4713 | 38da641ac | Replaced members, hurried expiry, 256 MB | Holds. Its notes had two silences, of up to 9 s. |

The notes were not traced to a cause. In the longest silence the clients were in a lull, and the group kept its primary and took an operator's command.

## Changed tests

`RowIndexTest` masks 32 bits where it masked 64, and the index never used more. Its colliding cases have twice as many hashes as before, in two tables, and are as strict otherwise. Mistake 02 changed only in its context.

## Not tried

A data folder of release 1.0.0 on real nodes; a pace that real load set; the time that a late echo or timer costs; whether the erased bytes had left the disks.
