# Two restores of a restored cluster chose the same view

Status: fixed.

**Found by.** A model, reading the code. A unit test then showed it.

**How it showed.** An archive began with a cluster that had itself been restored, as it does after a move to another `url`. Three restores that archived nothing all began in one view. The later ones could then halt their fenced destinations, as in [an earlier bug](abandoned-restore-fences-out-the-next.md). No action could repeat, since a history makes no call before it is archived.

**Cause.** That bug's fix raised the first epoch with the length of the line of histories. If the line begins at a high epoch, its length never counts.

**Fix.** The first epoch is also one step higher for each history after the last one that the restore has read. A line that begins with a new cluster gets the same epochs as before.

**Test.** `FolderRestoreTest.eachRestoreHasAHigherViewThoughTheArchiveBeganWithARestoredCluster`.
