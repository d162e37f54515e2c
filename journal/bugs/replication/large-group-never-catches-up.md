# A large group under writes could never be copied

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** 450 MB of permanent records were overwritten at 4 MB/s. The new member took 7 whole snapshots in 122 s, and never got its seat.

**Cause.** A snapshot stood at the checkpoint at which it began. The log since then outgrew the primary's memory, so the next snapshot began from
nothing.

**Fix.** A snapshot follows the group's checkpoints while its permanent rows travel. Each chunk reads the rows as they then are, and rows that change
behind it are sent again. It is pinned only for its files, most of which another member has already given. So the log is needed only from then on.

**What is left.** If a group rewrites permanent rows faster than they travel, or the rows to be sent again outgrow half of the memory for kept log,
the snapshot is pinned early and needs the log as before. That is [open](../replication/group-outruns-its-snapshot.md).

**Cost.** A new chunk message and a new item, for receivers of feature level 4.

**Test.** `BadLinkScriptsTest.aGroupIsCopiedThoughItWritesMoreMeanwhileThanItsPrimaryCanKeep` and `FollowingSnapshotTest`.
