# Where a returning node's time goes

Status: latest.

## The trace

A node that was away for 10 s may take 10 s to catch up. On one machine it took 21 to 37 at the peak.
Five machines of 8 cores ran `8ebad482` at the peak, with every thread sampled each second.

| Fault | Until its host was up | Taking the log | In all |
|---|---|---|---|
| Paused for 10 s | | 3 s | 3 s |
| Killed, and started 10 s later, twice | 5 s, 6 s | 6 s, 6 s | 11 s, 12 s |

The start is 2 s of touching the heap, 2 s of loading classes, and over 1 s of opening the store. The log then comes at 300 MB/s while the loops are a quarter busy.
It slows once, to as little as 92 MB/s, at about the time when the checkpoints fall behind and get their high priority. Six groups needed a snapshot once, after two changes of primary.

**So the protocol is not what takes 21 to 37 s.** On 16 cores at 35,000 orders a second a return took 23 s, with no snapshot. The cluster was then refusing a third of its orders, its compilers took a quarter of its CPU, and the host withheld a tenth of the cores.

## What changed

| Change | Gain |
|---|---|
| A snapshot's small rows go into a row log, and not into RocksDB | Copying 2.2 million customers took 4.7 and 4.6 s of CPU at both ends, against 8.9 and 8.8 (`StoreBench permanent`, side by side). A restore installs them in the same way. |
| A node that leads nothing checkpoints at high priority at once | Up to 1 s by the trace. Not measured. |
| A boot verifies its 256 MiB on several threads | Up to 0.7 s by the trace. Not measured. |
| Sealed files come from a member within 5 ms of the nearest, or from the source if it alone is near | Not measured |

| Not built | Why |
|---|---|
| A snapshot in place of the log after a short absence | It would write about half the bytes, but carries every row log too, and the log grows meanwhile |
| New segments that are not zeroed while the node catches up | It would save a quarter of those seconds' bytes. But large first writes leave [units in the cache](../speed/log-writer-cost.md) that make every later sync dearer. |

## Acknowledging before the snapshot is whole, a third time

[Two designs](../../bugs/replication/down-during-a-snapshot.md) put a gap into a member's log. A third avoids that. The member takes the primary's checkpoint as the start of its log, as if it had installed it, and notes that it lacks the rows.
It votes and acknowledges as usual, but cannot lead or checkpoint.

That fails with two such members. C holds the log through op 105 and goes away, with its checkpoint at 90. D starts at 100 without rows, and helps to commit up to 200. C returns, starts at 200 and drops its old log.
If the two whole members are now destroyed, ops 91 to 100 are nowhere, although only two of five disks were lost. Allowing one such member at a time needs an entry that says so, and the group cannot commit one.
So a group still waits for the snapshot.
