# Old, damaged and empty disks

Status: in force.

## The problem

VR's safety rests on a replica remembering what it acknowledged. A disk restored from a backup has
forgotten, and looks perfectly healthy. Nobody will pass a flag.

## The choice

A member is a node and a disk identity. A disk that is empty, damaged or found to be old gets a new
identity, so it is a stranger with no vote, and each group swaps it in like a new machine. One
mechanism, the epoch, serves repairs and moves alike, so every move tests the repair path.

The alternative was VR's diskless recovery, in which a replica keeps its seat and relearns its state.
It needs a second catch-up protocol, and its published form is known to lose committed entries.

## Three holes found while writing it

**A new boot overwrote the evidence.** Peers remember a disk's latest mark (boot, position). If a
rolled-back disk speaks first, the mark of its new boot replaces the one that proves the rollback. So
a peer now keeps the old mark, and ignores the new boot's messages, until that disk has vouched for
the old mark in a heartbeat. It costs one and a half round trips at boot.

**A leaver could be talked into an old epoch.** A node that has left a group drops its copy, and with
it its votes. A member that slept through the change still counts it in, and would hand it a snapshot
of the old epoch. Three such replicas would be a majority with no memory. So a disk records for good
that it has left, refuses snapshots of earlier epochs, and tells whoever asks who the members were.

**A newcomer skipped recovery.** A replica without a seat has nothing to recover. But a disk rolled
back to the time when it was a newcomer then caught up, found itself seated, and voted. Now a
replica goes through recovery whenever it gains a seat.

## A fourth, found by seed 388590

The simulator had been clean for 300,000 seeds, and this one committed two different entries as op 513.

A deposed primary held an uncommitted op 513 of view 11. It took a snapshot at op 513 of view 12, which replaced its log
in memory, and at the next view change it recorded "committed through 513". Then its store alone was put back to an older
copy. At boot, the dead entries on disk followed on from that store and reached op 513, so the log and the store seemed to
meet, and the node took the wrong entry for committed. A commit number says nothing without the entry's stamp.

| Option | |
|---|---|
| Take commit numbers only from entries' records | No. A replica that enters a new epoch must remember that the reconfiguration committed, and no entry need follow it. |
| Write a record when a snapshot replaces the log | It would do, but it is one more record that each checkpoint would have to reason about |
| **The record of a view names the stamp at its commit number** | Chosen. A boot that finds another stamp there gives the disk up, like any whose log and store do not meet. |

An entry's own record needs no such stamp, since its commit number is below it, and equal stamps at one op mean equal logs up to it.

## What cannot be done

A disk that is rolled back while the only nodes that saw its lost writes are unreachable looks like an
honest restart. With an entry on three disks, that takes three faulty replicas of five.
[Copies and late holders](copies-and-late-holders.md) narrows that limit.
