# A node voted on copied files that it had never synced

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** Three of five folders were moved with `cp -a`, as the manual says. A power cut within the kernel's 30 s of write-back left empty
files. The three nodes took new identities, and the group was down for good.

**Cause.** A node synced only what it wrote itself.

**Fix.** Before it opens its log and its store, a node syncs the map, every file and folder of its data, and the folders above them on that volume. It
does so at every start, because some copies cannot tell that they are copies.

**Cost.** One `fsync` for each file at a start. After a copy, the start waits for the copy to reach the disk.

**Test.** `OpenDiskTest.aCopiedFolderIsSyncedBeforeItIsUsed` records the JVM's syncs and looks for every copied path.
