# The shared log

Status: partly replaced by [Even checkpoints, which yield to the log](even-checkpoints.md).

A node's 64 replicas must make entries durable with 2 ms syncs, five nodes may share one disk, and a boot
must tell a torn write (cut it off) from rot (take a new identity).

## Measurements

`experiments/storage/run LogBench MODE LOGS 100 2000`: five nodes of four loops in one process, 100 MB/s a node,
syncs stretched to 2 ms, on one 32-core machine with ext4 on a virtual disk. One run each, while other builds
were running. Cores include the appending threads.

| Design | Append to durable, p50 / p99 / max | Cores |
|---|---|---|
| **One log a node, buffered writes** | 3.4 / 4.5 / 11 ms | 1.94 |
| One log a node, O_DIRECT | 4.5 / 6.4 / 13 ms | 1.84 |
| One log a loop, buffered | 3.3 / 4.9 / 25 ms | 3.23 |

- O_DIRECT saved a tenth of a core in five nodes. Its longer wait is partly the experiment's doing: the write
  comes before the stretched sync instead of inside it. It would also rule out file systems that lack it.
- A log for each loop gave the same latency for two thirds more CPU, and would need a mark for each log.
- While the log is still growing and new segments are being zeroed, p99 was 31 ms instead of 4.5. So released
  segments are kept for as much log as there has been in the last minute, and only then given back.

## Decisions

- **One batch in flight.** Then every header proves that all before it was synced, and no separate field or
  record is needed for that.
- **An index file, and no renames.** Segment names that carry a position cannot show that the newest file is
  missing, and recycling by rename puts a folder sync on the writer's path. The index lists segments ahead of
  their use, and a second thread keeps it.
- **A random salt for each use of a segment.** A position alone rejects stale batches, but an order's body
  could imitate a header and make a torn tail look like damage.
- **The writer never waits for a spare.** It writes past the end of its segment instead, which costs one
  slower sync. That also takes care of a chunk that is larger than a segment.
- **Batches are padded to 4 KiB.** No write changes a block that holds synced data.
- **The seal is not synced.** A second sync would double the wait of a lone request.

## What is assumed of syncs

`strace` shows `FileChannel.force(false)` as `fdatasync`, and `force(true)` on a folder as `fsync`. A failed
sync is never retried, and [the next boot writes that batch again](../../measurements/checks/assumptions.md#files). The fake disk of the tests loses any mix of unsynced sectors and names; the tests cut
its power before each of 400 calls, and flip a bit in every byte of a recycled log.
