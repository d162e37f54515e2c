# On nearly full disks, a restore from copies of different ages waits

Status: obsolete since [Deleting `semel recover`, and copies that never go on by themselves](../../decisions/restore/deleting-recover.md).

Fixed by [deleting `semel recover`](../../decisions/restore/deleting-recover.md). The rest of this page describes that command, and its tests are gone with it.

**Found by** a model, testing from outside.

**How it shows.** Three nodes have 200 MiB free each, and one copy is later than the other two. No group serves, and `semel recover copies` times out. If only one copy is older, the command ends, but that member does not catch up.
Making room heals both, and no data is lost. e92b62ad stalls in the same way.

**Cause.** An older copy needs a snapshot, and `SnapshotReceiver` asks for none with under half of the disk's reserve free.

**Done.** The command blamed only an election. It and `semel status` now name the members of such a group that are short of room.

**Not tried.** A lower limit during a restore. A snapshot is stored beside the rows that it replaces, and the limit covers what it writes between two measurements of the disk. With less, a node could fill its disk and halt.

**Test.** `RestoreScriptsTest.olderCopiesCatchUpOnNearlyFullDisks`, which is expected to fail, `theyDoOnceThereIsRoom`, and `ClusterStatusTest.aGroupWithoutAPrimaryNamesItsMembersThatLackRoom`.
