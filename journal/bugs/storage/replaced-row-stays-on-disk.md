# A record's old value stayed on disk for ever

Status: fixed.

**Found by** a model that read the store's code.

A small row went into the [row log](../../decisions/storage/hot-rows.md), and only hid what RocksDB had for its key. A log that never fills is never emptied.
So replacing a record of 100 KB with a stub freed nothing, and every later snapshot and archived checkpoint carried the old value, beyond the archive's retention. Reads were right.

A row that enters the log is now deleted from RocksDB, unless the key filter or the log's index shows that it is not there.

`StoreBench permanent 300 5000` ran the options side by side on a busy host. Figures are µs an order for one replica, with the rounds just after the loading.

| Option | 140,000 rows a group | 700,000, which outgrow the log; two runs |
|---|---|---|
| Keep the old value | 0.68 | 5.0 and 4.0 |
| **Delete it** | 0.70 | 8.1 and 5.6 |
| Move the row at every eighth write, and else write it to RocksDB | Not run | Not run, and 5.7 |

So the fix is free while the rows fit the logs, and costs 40 to 60% beyond that. We guessed that moving fewer rows would win that back. It did not: see the commit "Move only every eighth rewritten row from RocksDB to the log".
Deleting only large values would bound the space for less, but would keep an erased address in every backup.

The same reading found a rare crash. A look-up that a checkpoint overtook, and whose tag a new key had just taken, read past the end of its array. It now stops there, and is made again.

**Tests.** `BlockStoreTest.aLargeRowThatASmallOneReplacesLeavesTheDiskAndLaterSnapshots` and `HotRowsTest.aLookUpThatACheckpointOvertakesSurvivesANewKeyWithTheSameTag`.
