# An idle node with many groups ran out of file descriptors

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** A node with 1,024 groups and `ulimit -n 1024` halted at its first compaction, after about 100 s, and again at each start.

**Cause.** [An earlier fix](../storage/snapshot-leaves-no-room-to-compact.md) made a compaction write a table for each group. Every table stays open, so that a
peek never waits for a disk, and the node's budget counted none of them.

**Fix.** Groups get tables of their own only if four for each fit in an eighth of the descriptors. Otherwise they share tables, as in e92b62ad.

**Cost.** With under 32 descriptors for each group, the ends of a replaced copy wait for a compaction to free them. A store that already has too many
tables needs a higher limit for one start.

**Test.** `RocksOrderedStoreTest.aThousandSmallGroupsCanShareOneTable` and `BudgetTest.groupsGetTablesOfTheirOwnOnlyIfDescriptorsAreToSpare`.
