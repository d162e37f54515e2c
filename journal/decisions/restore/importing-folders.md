# Importing data folders

Status: in force.

## The problem

With [`semel recover` gone](deleting-recover.md), copies of data folders need another way back, and so do the folders of a cluster that has diverged or lost a
majority. `semel backup import` turns them into an archive, so that there is one restore.

## Which entries

| Option | Verdict |
|---|---|
| Only checkpoints | Loses the last seconds, even from a cluster that stopped cleanly |
| Up to the highest stored commit number | Stored commit numbers lag by an entry or more. As a planted mistake, it loses a commit in the simulator's first seed. |
| The newest log, all taken for committed | Sends the effects of entries that the cluster dropped and ran again. Caught in the third seed. |
| The newest log, with its unproved end marked | Chosen. The restore holds that end's effects. |

An entry is proved by any folder's commit number, or if a majority holds it in the view that made it. After a bench of 64 groups, five folders left no unproved entry.

Two cases would break a plain "highest view wins". Without a majority, the newest log may be a failed view's, which another folder's commit has replaced; so
only logs that hold the furthest commit compete. And a majority of the old members proves nothing if the log ends in a reconfiguration, so the command claims a
majority only if it has one of both epochs. The simulator's `ImportedLogs` tries every subset of the disks, mostly at changes of view and of members.

## Diverged histories

`recover keep NODE` worked out which other logs shared the named node's history. A log that came by snapshot may not show where it parted, and the rules for that
had several bugs. The import does not work that out: in a diverged group only the folders named with `--keep` count, and the error prints the sets that it is sure of.

## Reading a store without changing it

| Option | Verdict |
|---|---|
| A read-only mode for the block store and RocksDB | A second way to open a store, and release 1.0.0's would still need a migration |
| Links to the files in a scratch folder | Files are opened for writing, which fails on a read-only volume, and a mistake would harm the only copy |
| Copy one store at a time | Chosen. It needs room for one store, and one copy for each folder that has some group's newest log. |

## One source for a history

An import has the old cluster's name, since its open effects' IDs do. Its unproved end need not lie on the log that the cluster went on with. So it writes only to a history
that is empty or holds the same import, and a node refuses to add to an imported one.

## Speed

Five folders that build 2521bc68 wrote, each with a store of 173 MB and a log of 25 MB, on four busy cores: 21 s with the command line's usual quick compiler, and 11 s with both
compilers. The guess was that copying stores would dominate. Encryption did: AES-GCM reaches its intrinsic only after thousands of calls, and the archive made one
call for each object of megabytes, at 36 MB/s. Once the archive encrypted in small calls, the import took 5.6 to 6.3 s in three runs, beside a simulator on the same cores.

## What the ported scripts found

An open Java client reached only 40 of 60 keys after a restore. It fetched the routing only when a node showed a higher version, which `recover` had arranged by a
jump, and a restored cluster starts at version 1. Refusals now name their cluster too. Fetching on any different version was rejected, since two clusters can both be at version 1.

## As built in 2.0.0

The command lists these ends of logs:

| End of a log | Meaning |
|---|---|
| Held | It may have been acknowledged, but no folder shows that it committed. It is kept, and its effects wait for an operator. |
| Dropped: not in the chosen log | A later view replaced it. Unless a commit was lost, it was never acknowledged and caused nothing. |
| Dropped: another history | You chose another with `--keep`. Its commands are lost and its effects have happened, so keep those folders as a record. |
