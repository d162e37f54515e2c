# A cluster collapsed just beyond its room for key maps

Status: fixed.

**Found by.** The row `week` of `testing/machines`, on five virtual machines of 8 cores with heaps of 1,230 MB.

**How it showed.** At 40,000 orders a second, `keyMapsPercent` reached 139. When two nodes were killed, 11,000 to 22,000 orders a second settled, and the others were refused. A node reported up to 32 groups without maps. The audit was clean.

## Causes

| Guess | |
|---|---|
| Maps are built and dropped by turns | **Wrong.** The counts were steady, and the thread that builds them had used 19 s in 800. |
| Readers or checkpoints keep maps from being built | **Wrong.** The count is of groups that are denied room, and that thread was idle. |
| 139% should cost about a quarter of the groups their maps | **Wrong.** Indexes took about 100 of the 162 MiB first. So the maps had half of what 22 groups need, and a third of what 32 need. |
| A node keeps the maps of groups that it has handed over | **Right,** for a minute, and ahead of groups that it had just been given. A node that led nothing reported 9 without maps. |
| A group without maps is a little slower | **Wrong.** It lost its [filter for new keys](../../decisions/storage/one-filter-for-new-keys.md) too, so each new key went to a reader, and its handler ran again. With 1 to 3 such groups of 16, and a third more load, nodes went from about 2.4 cores to 4.9. |

## Fix

The filter takes 1.6 bytes a key, where maps take 3.5 to 4.1, and needs no maps. It used to get only what was left over. Now a group in use gets maps only if all others in use can still have their filters, and one without maps gets its filter. That rules out 95 to 99% of new keys. Old records of such a group are still sought file by file, and its permanent keys have no filter.

A group that nobody has asked for 3 s gives way to those in use. While all maps fit, nothing changes.

| Option | Verdict |
|---|---|
| Filters for all groups first, and maps from the rest | Not built. At 101% it would take the maps of two groups in five. |
| Count a group as led for only 3 s | Not built. A quiet primary would build its filter again after each pause. |
| Keep room for each filter at its present price | Built first. That price changes with what is built, so groups took each other's room for ever, and `BlockStoreModelTest` never ended. The room kept now depends only on a group's files. |
| A default heap of 5 GB | Not taken. The week would fill 81%, but every node would pay 0.5 GB for it. |

**Tests.** In `BlockStoreTest`, `primariesWithTooLittleRoomForMapsStillKnowMostNewKeysFromMemory` and `aGroupThatWasHandedOverSoonLeavesItsRoomToOneInUse`.

## What a week takes

[The first arithmetic](../../decisions/storage/large-stores.md) gave 85%, for equal groups. With Larkfield's keys the largest 22 of 64 groups have 42% of the orders, and not 34.

| MiB | Default heap, 140 million orders | The row, about 25 million |
|---|---|---|
| Indexes of open files and row logs | About 190, as in runs with 9 million customers | About 100, with 1.8 million |
| Maps of the largest 22 groups | 610, by arithmetic | 126, measured. Small maps take a sixth more for each key. |
| Room | 811 | 162 in a heap of 1,230, and 231 in one of 1,640 |
| Share | About 98% | 139%, and about 98 |

So the row was unfair, since it shrank the indexes' share too. It now has 1,640 MB. The guess of 92% for the true week left out the row logs of 9 million customers. **No cluster has held a whole week.**
