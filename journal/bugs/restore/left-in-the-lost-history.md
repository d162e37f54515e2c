# A copy that had left a group kept the older copies from being restored

Status: obsolete since [Deleting `semel recover`, and copies that never go on by themselves](../../decisions/restore/deleting-recover.md).

**Found by.** The simulator, in seed 437, once it restored copies of different ages while groups move.

**How it showed.** The group changed view for ever, and never committed the restore.

**Cause.** The only copy from after a move was that of the node which had left. It held no replica, but answered each message with the
later epoch. Every new primary stepped down to fetch that epoch, which nobody held.

**Fix.** The operator's decision also goes to members that hold no replica. One that left in an epoch after the restored log's forgets
that, and takes a snapshot. `recover keep` does the same.

**Cost.** None.

**Test.** `RestoreScriptsTest.aMemberWhoseNewerCopyHasLeftTheGroupRejoinsTheOlderOnes`.
