# After two restarts, a hand-over waited for the slow disk that it fled

Status: fixed.

**Found by.** A model, reading the view change for what a slow disk could hold up.

**How it showed.** In the simulator two backups restarted, and later the primary's disk became slow. Its clients waited 954 ms, against 20 with one restart or none. A rolling restart leaves many groups in that state.

**Cause.** A member reports that it has restarted until its log holds a later view, however long ago that was. With fewer than three other reports, the new primary waits up to a second for every member that is up.
The old primary reports only once its whole log is durable.

**Fix.** A member with a slow disk is not awaited if a majority of the reports come from members that have not restarted, or have caught up since. One that was [cut off after catching up](cut-off-member-vouches.md) already spoke for its own disk. The wait is now 19 ms.

**Tried and failed.** Never awaiting a slow disk loses a commit: see the second test.

**What is left.** This may or may not be the 1.4 and 1.6 s that a slow disk cost on [five machines](../../measurements/faults/faults-on-five-machines.md). Their record shows only one restart before that fault.

**Test.** `LoadScriptsTest.aSlowDiskCostsNoLongWaitThoughOtherNodesHaveRestartedInItsViews`; `RestartWaitTest.aHolderWithASlowDiskIsAwaitedWhileAReportMayBeFromAnOldDisk`.
