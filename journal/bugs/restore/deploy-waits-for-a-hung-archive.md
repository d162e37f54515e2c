# A deployment waited for a hung archive, though the cluster was detached

Status: fixed.

**Found by** a model that tested from outside.

**How it showed.** The bucket's server was frozen, and the operator ran `semel backup detach`. `semel deploy` then took 138 s, and proposed its jar five times.

**Causes.** There were two.

1. Each proposal offered the jar to the archive, and asked whether it had to wait only once that had failed. A hung bucket takes longer to fail than the command waits, so the command's repeats queued up.
2. Noting that the jar was owed took a lock, which an upload held while it hung.

**Fix.** A node does not ask an archive that it knows to fail. The deployment goes ahead at once if effects do, and is refused at once otherwise. The debt is noted without a lock.

**Cost.** A deployment is refused until the node has noticed that a mended archive works, which it tries every second.

**Test.** `ArchiveSetupTest`.
