# One index by due time

Status: in force.

## The problem

Timers, retries and other waiting work all need "the next thing that is due", for up to a hundred million things. A take-over must not read them.
A primary could look rows up only by key: its pending writes lie in a hash table, and `Rows.scan` sees only the last checkpoint.

## Merging the store with pending writes

| Option | Verdict |
|---|---|
| Scan only after a checkpoint covers the writes, as the renewal of records does | Each refill would wait for seconds |
| A sorted map of all unstored changes | A tree insert and a few long-lived objects for each order's timer, which is nearly always cancelled unread. Not measured. |
| **Append changes to byte arrays, and sort the few that a scan needs, off the loop** | Chosen. A write is one copy and two comparisons. Each array knows its least and greatest key, so a scan passes over most. |

The store may reach a later checkpoint while a scan runs. That needs no snapshot: every change since the checkpoint at the scan's start is applied again in order, the last of them on the loop.
So a page is exact when its callback runs.

## Tombstones

A queue in an LSM tree is a known trap, since its front is all tombstones. These are scans of 1,366 rows from one group of the real store, five each, on two busy cores:

| The table | The scan | Time |
|---|---|---|
| 100,000 rows | From its start | 1.2 to 1.3 ms |
| 100 million rows | From its start | 1.6 to 15 ms |
| The same, with its first 2 million deleted | From its start | **1,500 to 1,900 ms** |
| | From a stored floor | 2.0 to 6.3 ms |
| | Only the next 4,000 keys, all deleted | 2.8 to 6.7 ms |

So there are three rules:

- **Each queue stores a floor and a count,** once for each entry that changes it. A new primary starts at the floor. An empty queue, or one that is all in memory, is never read.
- **No scan goes more than 4 s past the clock.** The first plan was to fill the head by count alone. But where nearly all timers are cancelled, the tombstones lie *ahead* of the floor, and each take-over would have crossed 15 minutes of them.
- **A row that is inserted and deleted between two checkpoints never reaches the store.** A replica cannot tell a put of a new row from one that replaces a stored row, so the log has a step `INSERT`, for one byte more.
  Only a checkpoint may drop the pair. A new primary must keep the delete, since the store may reach a checkpoint between the two.

## What went wrong

- The head was first trimmed to its limit in bytes. With a small row followed by one larger than the limit, it would have read and dropped the large one for ever. It may now exceed the limit by one row.
- A listing started at the floor, and missed a row that was added below it while the scan ran. `DueQueueTest`, which holds the queue against a sorted set, found that at its first run.
