# A command is lost if its holder is put back and the others stay away

Status: accepted. [A second check](../../decisions/design/three-limits.md) found no fix either.

It takes three faults in one group: the old disk, and the absence of both other holders. The manual states it as [an assumption](../../../docs/guarantees.md#assumptions).

**Found by.** A model, testing release 1.0.0 from outside.

**How it showed.** Nodes 1, 2 and 3 acknowledge a command. Node 3's volume is put back, and it boots with 4 and 5. After `restart-wait` they go on
without the command.

**Why no fix is possible without an archive.** Take two runs in which 4 and 5 are down. In the first, the power fails at time T, machines 1 and 2 never return, and 3, 4
and 5 boot. In the second, volume 3 is snapshotted at T, a command is acknowledged, the power fails, the volume is put back, and the same three boot.
Their disks and all their messages are equal in both. The first has only two faults, so the group must serve; then it serves in the second too. By the
same two runs, with 4 and 5 up throughout, members that saw node 3 stop at T cannot tell whether it then ran on behind a partition.

**With an archive the two runs can differ.** If the lost command was uploaded, the archive has it only in the second. The group then shows `forked`, holds its effects and [refuses its clients](../../decisions/restore/one-history-one-log.md), even if its new primary ran all along (`ForkScriptsTest.membersThatRanAllAlongFindWhatAbsentHoldersHaveArchived`). The runs still look alike if the command was not yet uploaded, and until the restarted nodes have read the archive. The first run must serve even if they never can, so the second gives old answers meanwhile.

**Any two faults are safe with no mark on the disk,** because the third holder's log is awaited. That holder counts as a third fault only once it has been away for `restart-wait`.

**Tried and failed.** A default `restart-wait` of "forever" would save this run. But it stops the first for good, although a majority is up and every disk is sound, and it does nothing if 4 and 5 keep running. No clock helps, since both runs' disks end at T. Committing on four disks tells the runs apart, but stops a group with two nodes down. A counter that a snapshot does not put
back needs hardware or a service outside the cluster. The parts that could be fixed are [two old volumes](two-volumes-put-back.md) and [a member
that was cut off](cut-off-member-vouches.md).

**What is left.** The loss is proved once a holder returns, unless that holder crashed before it wrote down that the command had committed.

**Test.** `AssumptionsTest` plays both runs, and finds the survivors' disks and messages equal byte for byte. In `RestartWaitTest`, `twoFaultsLoseNothingThoughNoOldDiskIsMarked` passes, and `anOldDiskLosesNothingThoughBothOtherHoldersComeLaterThanTheWait` is expected to fail.
