# An archive cannot vouch for its own end

Status: in force.

**Problem.** An archive that lost its newest objects, or never heard of a detachment, has the bytes of one whose cluster died at that moment. Its restore passed for a fail-over,
and ran follow-ons that had run already. Under a live cluster it was worse: nodes wrote on after the hole, so effects left on an archive that could not be restored at all.

**Decision.** Nothing in those bytes can help, so every other witness is asked by default.

| Witness | How | Rejected |
|---|---|---|
| A node that writes | After each segment it looks for the objects that the segment goes on from. If one is gone, it deletes the segment and notes how far the archive had been. | Looking before the write: at 40 segments a second, a loss often falls between the two. Reading every stream's end: three requests for each peer. |
| A node that survives the restore | The manifest lists the nodes, and the restore reads their status before it reads the archive | Asking afterwards makes every drill of a busy cluster incomplete. |
| The cluster file | `detach` lets effects go on only once the archive or the file has recorded it | Refusing to detach an unreachable archive: that is the command's only use. A time in the file needs clocks. A flag must be removed again from every copy, while a random name is simply cancelled in the archive. |
| Fenced receivers | A take-over fences them while it is still held, and `release` waits for every group's answer | They used to be asked after the release, and then halted only their own group. Asking from the restore command needs every group's state on one machine. |

Counting every archive as incomplete until an operator vouches for it was rejected too. The operator knows no more than these witnesses, and would always say yes.

**Found on the way.** Storage that is put back during a checkpoint's upload loses parts that every later checkpoint shares, so the archive would have stayed broken for a whole retention. An upload now lists its parts when it ends.

A node that has noted a loss uses the lost numbers again, so a peer's check by name would pass. Each note therefore changes the archive's fingerprint, and a node that goes on from another's object compares that too.

**Cost.** One `stat` or `HEAD` for each segment, which effects wait for, and two more requests every 2 s. It was not timed against a distant bucket.

**What remains.** With no witness, [two runs cannot be told apart](../../../docs/guarantees.md#the-archive-keeps-what-it-confirmed-or-a-witness-survives). The HTTP route that releases one group does not wait for the other groups' receivers.
Older objects, and the hole that a node leaves if it dies between a write and its check, are [audited separately](mending-the-archive.md).

**Tests.** `BackupTest.objectsThatVanishWhileNoRequestFailsAreUploadedAgain`, two in `RestoreCommandTest`, and the simulator's `RestoreRun`, which puts the storage back under load.

## As built in 2.0.0

| The archive | How the restore finds out |
|---|---|
| Was [imported from data folders](../../../docs/disks.md#going-on-from-data-folders), or has `effects-wait = false` | The archive says so. |
| Was last written just after a fail-over, by a primary that no longer had the entries after its end | The archive says so, until that group's next checkpoint arrives. |
| Is a copy | Its `url`, its `endpoint`, or the change time of its object `semel-archive` differs. If it was only moved or given another owner, add `--moved`. |
| Was detached | The archive, the cluster file's `detached` line, or a running old node says so. |
| Was left after [a fork](../../../docs/backup.md#forks), or was taken for a copy by running nodes | The archive says so. |
| Has lost its newest objects, or was put back from a snapshot | A node saw the loss or still runs, a group has heard a message that the archive lacks, or a fenced receiver shows it at `release`. Otherwise you must add `--incomplete`, which later restores remember. |

If an earlier restore took the archive for complete, new evidence counts against that restore too. So does `--incomplete`, until the history before that restore has expired. All that was emitted since then may repeat a lost run: its open effects become unknown, and its timers need you for as long again as has passed since.
