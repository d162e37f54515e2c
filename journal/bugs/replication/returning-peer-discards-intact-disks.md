# A peer that had missed a thousand boots discarded intact disks

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** In the simulator, a node that booted 1,010 times while its peers were down gave up its intact disk when they returned. A crash loop
of three nodes could have cost a group its majority.

**Cause.** A disk remembered where its last 1,000 boots had ended, and took a position in any other boot for a write that it had lost.

**Fix.** A disk forgets old boots only once every peer has checked it in the present boot. Offsets rise from boot to boot, so a position below the
oldest remembered end belongs to such a forgotten boot, and counts as held.

**Cost.** About 20 bytes in each checkpoint for each boot, while a peer is away.

**Test.** `OldDiskScriptsTest.aPeerThatHasMissedOverAThousandBootsCostsNoDiskItsIdentity` and `RollbackDetectorTest`.
