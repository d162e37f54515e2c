# Reads of old orders from a cold disk

Status: in force.

**Problem.** With more data than memory, each read of an old order costs two or three reads of the disk, and clients can ask for more than any disk gives. All of a node's reads shared eight threads and one queue, and so did each group's batches of up to 256 rows. Waiting queries also counted against the 8,192 requests that a group admits.

## How it was measured

`--page-cache` drops all but a node's newest files from the page cache each second. That is harsher than a small memory for rows that are often read, and kinder in that nothing waits for memory to be reclaimed. **No run had a truly small memory.**
The report's `order_wait_ms` has the waits of new orders alone.

Three nodes on twelve cores took 10,000 orders a second in 12 groups, with 300,000 customers and 30 MB of cache each. For 25 of 70 s their disks gave only 500 reads a second, which is about 60% of what the queries needed. Clients gave up after 10 s. Each column is one run.

| | Before | After |
|---|---|---|
| Orders' p99 in the median second of the cap | 15 to 25 ms | 20 to 24 ms |
| Orders' p99.9 over the run | 363 ms | 140 ms |
| The longest wait of an order | 10 s, and given up | 2.7 s |
| Requests given up, nearly all of them reads | 1.3% | 1.5% |

**We had expected every order to wait, and it did not.** An order asks only for absent keys and its customer, and those are nearly always in memory. Only the few that needed the disk stood behind the queries, for as long as those did.
Five nodes at 20,000 orders a second showed the same before the change: with 800 to 1,200 operations a second, reads waited 20 s, and so did the unluckiest order.

## The change

Rows that only queries wait for have their own queue in each group, small batches, and at most eight of a node's threads (`ReadLane`). A command that wants the same row reads it anew, and whichever read ends second is dropped. Beyond 512 waiting queries a group answers 429.

| Option | Verdict |
|---|---|
| More threads | They only lengthen the disk's own queue, in front of the log. |
| A pool of its own for queries | The check for a hung disk would not see its reads. So the lane is a limit on the same pool. |
| Refuse by the age of the oldest query | Not built. 512 queries can be 10 s of a slow disk, so many are read after their clients have left. It would save that work, but does not bound their number. |

`SlowDiskTest` and `StoreReadersTest` hold it, and seed 8 catches mistake 89b.

## What is left

- **A look into the page cache starts a read of the disk.** `preadv2` with `RWF_NOWAIT` fails at once, but Linux fetches the page, as a probe confirmed. Those reads pass no lane, and refused queries make them too. That is probably why an order still waited 2.7 s. `cachestat` would look without reading, for one more system call.
- The lab caps reads and writes apart. On a disk with one cap, the same reads delay the log.
- A query that follows a chain of over 16 cold records still reads on its loop (`Restarts`).
- **Sizing.** An order brings a tenth of a read of an old one. So 40,000 orders a second with two of five nodes down ask each disk for about 3,300 reads a second, if nothing is cached. A disk of 3,000 operations cannot carry that week.
