# A copy at the archive's own URL passed for the archive

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** An archive was copied with `cp -a`, two more orders settled, and the copy was put back at the same path. `backup status` and `restore` called it complete,
and the orders' retries acted twice with no warning. Under running nodes, such a copy kept a hole that no restore could cross, while effects went on.

**Cause.** A copy was told only by its URL, but a second site mounts its copy at the same path, or serves the same bucket name. Nodes kept what they knew of an archive for as long as its ID was the same.

**Fix.** Manifests also hold the *origin* of the archive's first object. Nodes forget what they knew when that changes, and believe only peers that see the same.

| Origin | Verdict |
|---|---|
| Inode number | Often used again when a folder is deleted and copied back |
| Time of birth | NFS clients differ on whether there is one |
| **Time of change; for a bucket, its time of modification and the endpoint's host** | Chosen. No tool can copy a time of change. |
| The same, but as a part of the ID that groups are attached to | A `chown -R` would hold every effect |

**Cost.** One more look at that object every 2 s. After a `chown`, a restore needs `--moved` until the next manifest.

**What remains.** A snapshot of the storage keeps every time, and an archive that has lost its newest objects looks like an earlier one. Once the nodes are gone, nothing can show either.
A swap between two writes, with no request failing, leaves a hole until the next checkpoints, which `verify` and `restore` report.

**Test.** `RestoreCommandTest.aCopyThatIsPutWhereTheArchiveWasIsIncomplete` and `BackupTest.anOlderCopyThatReplacesTheArchiveIsBroughtUpToDate`.
