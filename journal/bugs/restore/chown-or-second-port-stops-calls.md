# A `chown` of the archive, or a second port of its bucket, stopped calls

Status: fixed.

**Found by** a model that tested from outside. Build e93facdb went on in both cases.

**How it showed.** After a `chown -R` of the archive's folder, all effects waited. So did those of nodes that reached one bucket by different ports. `semel status` said to give all nodes the same `[backup]`, which after a `chown` they had.

**Cause.** The log [names the archive's origin](../../decisions/restore/the-named-storage.md), and took any other for a copy's. But an origin holds a file's time of change, or a port.

**Fix.** An archive may have several origins, and lists those that are proved to be its own (`Origins`). The list's name is a sign that no copy shares, so a copy does not inherit it. The gate and a restore read the same list.

- A folder's sign is the inode numbers and times of birth of 16 empty folders, picked at random from 64. A `chown` keeps them, and a copy closes their gaps.
- A bucket's sign is its origin at that port. Two nodes that have found each other's fresh tokens adopt each other's origins.

| Rejected | Why |
|---|---|
| One inode number | It is often used again, also on another new volume. |
| A time of birth alone | NFS may show none, and Java then gives the time of modification, which copies keep. |
| Accepting any storage that has all that the nodes wrote | A fresh copy has that too, and the original that is left behind would count as complete. |

**What remains.** If all nodes change to an unproved port at once, that looks like a replica, and needs a detach and an attach, as status now says. Two buckets of one name on one host, which replicate to each other and keep objects' times, pass for one if nodes use both.

**Tests.** `OriginTest.aFolderKeepsItsOriginUnlessItIsCopied`, `ArchiveGateScriptsTest.nodesThatMoveToOtherPortsOfTheSameStorageOneByOneGoOn`.
