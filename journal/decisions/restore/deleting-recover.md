# Deleting `semel recover`, and copies that never go on by themselves

Status: in force.

## The problem

`semel recover` let running nodes go on from any mixture of copied folders. It kept the cluster's identity, so nodes, maps, views and effect IDs of the
history that it gave up stayed valid, and each needed its own defence: timelines, jumps made from the time of day, a check of clocks, a guard against trials.
It also ran through live replication, so it needed a majority, room for snapshots, and a map that listed every holder. Twelve of the 46 known issues
were about restores and old disks. One whole node's folder, which holds every group, restored nothing.

## The options

| Option | Verdict |
|---|---|
| Fix the open issues one by one | Each earlier fix had added a case, and some had no fix while histories are ordered by wall clocks |
| Keep the command beside a restore from an archive | Two ways to do one thing, and the simulator would have to run both |
| Choose the log offline, and restore it as a new cluster | Chosen. With every folder in one process, no choice has to survive a crash or wait for a message, and old nodes are strangers. |

## A majority of copies

It used to go on if all members were up and one had kept running, which [could lose a command](../../bugs/replication/copies-beside-a-running-member.md). That page argued
that no fix was possible, since a plain move looks the same. It assumed that a plain move must go on unasked. It need not: folders can move one at a time,
and the cluster serves meanwhile. So `Vouch`, `hasHeardEveryone` and a copy's fetching within its own epoch are gone.

Two neighbours look as needless, and are not:

- `CopyReport`. Three originals, one of them an old disk, [must not outweigh two whole copies](../../bugs/replication/moved-folders-let-an-old-volume-win.md).
- The `vouches` field of `DoViewChange`, with `CutOffDetector`. Without it, two restarts beside a running member would wait out `restart-wait`.

The price: a cluster of one or two nodes cannot move a folder without an import and a restore.

## What old data still needs

The first plan deleted the restore's time from heartbeats too. But a node that an earlier `recover` left out remembers later positions of every other
disk. Returning after the upgrade, it would prove them all old, and they would all set their files aside. So the time stays, as a fixed label: nodes with
different labels ignore each other and log the cure, and a node with no replica takes the latest. Having the node with the older label empty itself was
rejected, since a stray trial with a later label could then empty a live cluster.

Timelines in stored members are skipped. A replica that an earlier release had begun to recover, and that has not entered the new epoch, is a copy again.
`RecoveredDataTest` opens folders that build 2521bc68 recovered twice, beside the node that it left out.

## The simulator

Its restores went with the command. The fault that moved most folders now checks that the copies promise nothing, and then puts the originals back.
