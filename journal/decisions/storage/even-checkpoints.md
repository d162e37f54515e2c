# Even checkpoints, which yield to the log

Status: partly replaced by [Checkpoints yield up to a ceiling that sinks](a-sinking-ceiling.md).

## The problem

At the peak, runs on a disk refused orders and runs in memory did not. [The trace](../../measurements/speed/the-collapse-on-a-disk.md) found three causes. This page is about one: a node's checkpoints took the disk from its log.

A round began all 64 groups at once. It wrote 130 MB in about a second, and nothing for the next two. A rented disk allows so many bytes in each slice of time, often a tenth of a second, so every sync in that second waited for the rest of its slice.
On five nodes at a quarter of the peak, with disks capped at 40 MB/s, which is a fifth more than they needed, the p99 was 85 to 120 ms in every second.

It also fed itself. A log that waits for checkpoints grows, and each new segment was first filled with zeros. So the log wrote every byte twice exactly when the disk was full.

## How it was measured

A throwaway program played one node at the peak: 64 groups' entries, made by the real engine and the plain jar, into a real log and store, on a loop device that Linux capped at 125 MB/s and 3,000 operations.
Syncs took at least 2 ms. It timed each append until it was durable, so 3.4 ms is the least median. Several ran side by side on idle cores, once each, for 20 to 34 s after a warm-up. The first row has that release's entries, which are a tenth larger.

| | p50 / p90 / p99, ms | Writers, µs an order | |
|---|---|---|---|
| The store of `b3d71c79` | 25 / 82 / 169 | | It never caught up. Its backlog passed 1 GB, where commands stop at 576 MB. |
| Rounds at once, with no zeros and fewer bytes | 4.2 / 60 / 79 | 18.5 | The bytes fit, but three seconds in four have a burst. |
| And in rotation | 3.3 / 4.2 / 5.0 | 16.9 | |
| And trickled, in pieces of 128 KiB | 3.3 / 4.1 / 4.6 | 20.1 | |
| **In pieces of a 64th of a second** | 3.3 / 4.2 / 4.6 | 18.3 | |

So rotation alone mends a disk that is fast enough. The rest is for one that is not. Here the cap fell to 75 MB/s for 5 s, where the log alone needs 56:

| | Worst p99 of a second, ms | Seconds with a p99 over 25 ms |
|---|---|---|
| Rotation alone | 203 | 9 |
| A trickle that does not yield | 184 | 8 |
| **One that does** | 61 | 4 |

In an outage of payments, on 100 MB/s, the backlog's pages go through RocksDB. Making it yield too took the p90 from 15.8 to 5.0 ms, and the p99 from 75 to 45. Its flushes are still bursts.
Gains four and eight times as slow recovered no more smoothly from a dip, and left a backlog of 375 and 439 MB for 317.

Five real nodes at a quarter of the peak, on disks of 34 MB/s, then had a median of 9 ms, and a p99 of 13 to 30 in calm seconds. A stall of all disks for 500 ms cost a wait of 573 ms, refused nothing, and was over in the next second.

## What was built

| Part | |
|---|---|
| `Rotation` | Groups take turns through the whole four seconds. No round is a burst, so it does not matter if nodes fall into step. A small round still runs at once, so that an idle node rests. |
| `UnstoredLog` | A group frees its entries at the end of its own turn, before the store has flushed. The log still has them until the flush. Otherwise a round that takes four seconds would double the memory. |
| `Trickle` | Writers send pieces of 128 KiB to 1 MiB on their way at a set rate, with `sync_file_range`. Every sync that made a checkpoint durable is still made. |
| `WriteRate` | The rate follows the backlog. It halves with each 40 ms by which the log's syncs are late, and recovers in seconds. RocksDB's own limit follows the same share. |
| Segments | One of over 1 MiB is set aside with `posix_fallocate`, and not filled. Spares are kept by the log's largest size in the last minute, where one arbitrary moment used to decide, and to free half of them each minute. |

## What failed

- **One piece for each of the log's syncs.** It promised the log strict priority with no constant for the disk's speed, and on a disk that only queues it would give that. But under a cap in slices, syncs are quick until the slice is spent.
  The checkpoints then took all that was left of every slice, and the p99 was 200 ms, twice that of the old bursts. The zeros were still written in that run, so the two are not told apart. It is the commit "Checkpoint the groups in rotation, and trickle their bytes behind the log's".
- **Yielding to all lateness.** A sync is also late when its thread gets no processor. With a share that recovered in 4 s, a busy machine kept the checkpoints at their floor, and the backlog passed the size at which commands stop.
  Recovering in 0.8 s only moved the edge: in `WriteRateTest`'s model, any lateness over 5% of the time still took the backlog to 96% of that size. Five nodes at the peak, with that form, held 0.9 to 1.4 GB of log each. So the lateness that they put up with now grows with the backlog, and 7% takes it to 62%.
  The first model had missed this, because it left out that the log is freed only once a round.
- **Two syncs of the log in flight** were not built. A batch waits half a sync for its turn, and the second of four backups a little less, so two would save about 0.5 ms and not the whole 1.3.
  They would double the log's 6 µs and its 900 operations a second, of 3,000. And a header would no longer prove that all before it was synced, which is how a boot tells damage from a torn write.

## The price

- The log holds one to two rounds, where it held a half to one and a half: about 750 MB of segments at the peak for 510. A restart reads that much more, and a node wants 0.5 GB more of free disk before it takes commands.
- After a disk has been too slow, the checkpoints catch up with all that the log leaves. Until then the log is late for about 5% of the time. At a quarter of the peak on 34 MB/s, the p99 was 25 to 45 ms for over 10 s, against 15.
- The trickle costs the writers 1.4 µs an order.
- A group's monitor is held while its bytes trickle, so a snapshot of a node's only busy group may wait for part of each round.
- A segment's first use changes the file's extents at each sync. With a journal that costs a commit, which [no machine here could time](../testing/capped-disks-and-seconds.md).

**Tests.** `RotationTest`, `WriteRateTest`, `TrickleTest`, `UnstoredLogTest`, `CheckpointScriptsTest`. The simulator's seeds 3 and 1 catch the planted mistakes 07b and 07c.
