# Copies, and holders that boot late

Status: partly replaced by [Moved folders, and what a copy proves](moved-folders.md).

## The problem

Two nodes were down while 20 commands were acknowledged. The other three were killed, and one came back on an older copy
of its folder, together with the two that had been down. The two intact holders booted 5 s later. Release 1.0.0 had waited
its 1 s of grace and gone on without the commands, and `semel status` showed nothing. The manual did state this limit, but
a late boot is no rare fault.

## Telling a copy

| Option | `cp -a` over the old files | `chown -R`, hard links | Remount |
|---|---|---|---|
| Device and inode of a fixed file | Missed | Fine | False alarm |
| Time of last status change | Found | False alarm | Fine |
| **Inode and time of birth of a file that the node keeps replacing** | Found, unless the copy is under a second old | Fine | Fine |

A false alarm on every node stops the cluster and puts its effects in doubt, and container platforms change owners at each
mount, so the second option was out. The inode alone is not enough, because ext4 hands a freed one out again at once. The
stamp also holds a mark of the log, which finds an older log that is put under a newer stamp. It costs two small synced
files a second on a busy node; the effect on latency has not been measured.

A folder of release 1.0.0 has no stamp and is trusted. Treating it as a copy would put every open effect in doubt at each upgrade.

## What a copy may do

| Option | |
|---|---|
| Take a new identity at once | Simple, but it copies all data again after a harmless move, and a cluster of copies would set itself aside |
| **Keep the identity, and abstain in each group until a primary has caught it up** | Chosen. A peer that proves it old still costs it its identity. |

This is close to the diskless recovery that [the first design](old-and-empty-disks.md) turned down. Two things make it safe
here. A view is used only once a majority has it on disk, so three original members know every view that the copy may have
forgotten. And a primary hears a booted disk only after that disk has shown that it holds all that it ever acknowledged to it.

Copies taken one after another prove each other old, until only the newest is left. So a copy forgets its marks. For the
same reason the marks of a node that missed a restore are ignored.

## Who can vouch

The first idea was to wait whenever all three reports are flagged. But a backup stays flagged until the next view, so after
a rolling restart of backups an ordinary fail-over with two nodes down would have waited a minute. A report now vouches if
its sender has been up to date with a primary since it booted. Nobody waits for a member that is known to be a copy or to
have another disk, or `forever` would never end.

A running member that was cut off vouches wrongly. From its side that looks like two dead nodes and a plain restart,
which must stay quick, so this limit remains.

## Proving a loss

Two commit points that cannot lie on one log are proof. Entries leave memory within seconds, so each replica also keeps the
last 16 view starts that rested on restarted disks or followed a restore.

The first test with real processes showed the lost entries in a *higher* view than their replacements. The two logs could
as well have used the same view, with equal stamps on different entries. So a primary that goes on without the fourth report
first skips 16,384 views.

Emptying the losing nodes is no way out of the stop. The old disk has by then been given up, so each log is left with two
members of five. `semel recover keep` therefore lets the others drop one replica and keep their seats.

## The view after a restore

A larger view in the same epoch is not enough: one swap after the copy was taken raises the fence by 2^32. A fixed jump fails
when the same copy is restored twice. So the first primary appends a reconfiguration to an epoch made from the time of day.
That view serves nobody, and commits its marked start only together with the jump, so no crash can part them.

A second restore of the same copy can still land below the fence, if it comes within 17 minutes for each swap made since
the first. Fenced receivers then reject the view, and a later restore cures it.

## Damage in another language

RocksDB's Java binding has no name for the subcode "path not found", so 1.0.0 looked for the C library's English words. The
binding reports that subcode as `Undefined`, which no other error has with the options in use. Nothing else in the node
read an operating system's error text.

## A snapshot that outran the comparison

A change of timing elsewhere made a script fail: a node that had missed a restore took a snapshot, and its lost commits were
never proved. It showed its commit point at most every 250 ms, and the first one was dropped because no heartbeat had admitted the
node yet. The point now goes with every request whose answer may be a snapshot, in the same frame.
