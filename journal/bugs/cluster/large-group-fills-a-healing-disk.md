# Healing could fill a disk with one large group

Status: fixed.

**Found by** a model, reading the code and the journal.

**How it showed.** In a test, a group as large as a node's free space was given to that node.

**Cause.** Healing took every group to have the mean size of a node's replicas.

**Fix.** The store measures each group at each flush, from its files and RocksDB's estimate of its range, and nodes report those sizes. The mean is used only for a node of an earlier release.

**Test.** `HealingPlanTest.oneLargeGroupIsNotRebuiltOnADiskThatItWouldFill`.
