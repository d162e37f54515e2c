# A lost node's last segments never expired

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** A purged value was still in the archive 30 days on, with a retention of 8 s.

**Cause.** Pruning keeps each stream's last two segments, for their marks and the seal. They hold entries too, and a lost node's stream never grows.

**Fix.** Once those entries have expired, pruning appends two segments with the same marks and no entries. A node that was only idle finds its next number taken, and opens its stream again, at the cost of one retry.

**Test.** `ArchiveUpkeepScriptsTest.aLostNodesLastEntriesExpire`.
