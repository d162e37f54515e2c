# Listing a key's records, at no cost to writes

Status: in force.

**Problem.** An operator could not see an order, and a handler could not list records. A key's rows lie in five places, of which only RocksDB has an order: the primary's index, the inherited log, a row log and blocks are all found by hash.

| Option | Verdict |
|---|---|
| Keep an ordered index of names | Every order would pay for it |
| List only permanent records | Orders usually have lifetimes, and a list that silently lacks them is a wrong answer |
| Wait for a checkpoint, and read the store | Takes 4 s, and is stale by the time that a command runs |
| Read a range from all five off the loop, while hearing of every write to it | Chosen, and the only one built. A write checks one empty map. |

A run that lacks a range waits as it does for a row on disk, so commands, outcomes, timers and messages needed no change. A row log is sorted at its first scan, and again once an eighth of it is newer.

| Request over HTTP | Time |
|---|---|
| The outbox's `records` for a small key, at 35,000 orders a second: the first time | 32 to 35 ms at the median, and up to 91 |
| The same again | 1 to 2 ms more than a plain query |
| All of a small key, at that rate | 73 to 80 ms, and up to 272. It walks the group's open effects. |
| All of a key with 120,000 open effects, on a busy machine | 250 ms |
| Paging through 300,000 records of one key there | 10.6 s |

The first time's cost was not divided between sorting the row log, cold code and the pass over the index.

**A provider's last answer** settles nothing if it is a 500, and so was never kept. Logging it would put echoed credentials into the log and the archive. A primary keeps the last 64 in memory instead,
and any eight characters of a credential are masked when one is shown, since providers echo keys in part.
