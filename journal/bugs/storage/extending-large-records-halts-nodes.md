# An outage halted nodes that extended large records

Status: obsolete since [Keeping only what a chain has used](../../decisions/storage/kept-records.md).

**Found by** a model, testing from outside.

**How it showed.** 1,500 keys each had a stuck effect and a record of 900 KB whose lifetime had ended. With no client active, two nodes of three ran out of
heap.

**Cause.** `TtlExtender` asked for 256 rows at once and wrote them while the compressed log had room. It also kept 256 whole effects, and record names and app
keys by count.

**Fix.** Its loads [wait for room](reading-large-records-halts-nodes.md), and its writes wait for a checkpoint once the memory is spent, as commands do. It
keeps only the effects' app keys, and bounds those and the names by bytes.

**Cost.** Extending many large records takes several checkpoints, and expiry waits that long.

**Test.** `LargeRowsTest.extendingTheRecordsOfAStuckEffectWaitsForCheckpoints`.
