# Trying even checkpoints, LZ blocks and the replication loop

Status: latest.

A model that wrote none of them tried them on real processes, at commits from `f00a7993` to `790e8a7d`. The machine was heavily oversubscribed, and out of memory for four minutes, so no time here judges a claim.

## What broke

| Find | State |
|---|---|
| [Another key's open call could carry a purged value past its erasure](../../bugs/storage/anothers-call-keeps-a-purged-block.md) | Fixed |
| `ErasureTest` could not see into LZ blocks. On a copy of a node's folder it missed a stored reply, and every secret in the log. | Fixed: it now finds them |
| That test timed out. No purge had stalled: each poll unpacked three nodes' random ballast twice, at about 11 s a node. | Fixed: it searches a file only if it has changed. 165 s became 81. |
| On starved cores just after a boot, a handler that waited in the class loader was taken for hung, and barred for a minute. We guess that the rehearsal, at its low priority, held the lock. | A stall, not mended. The timer and the rehearsal are as in `b3d71c79`. |

The simulator and the record checker search for no purged bytes. `StoreErasureTest` searches for random ones, which no coder hides. It now covers a file whose blocks the recent effects share, and fails if the eraser keeps that row's files.
By reading only, an answer beside a tail goes when its effect is amended or closed.

## Faults

| Run | Result |
|---|---|
| Three nodes on ext4, with 16 writers of up to 200 KB, while the log grew to unfilled segments of 5 MiB. Power was cut to all three times and to one once; all were killed, and one; the disks were filled twice. | All of over 7,800 answers were right, and no record was lost. No node reported damage. One wait for progress ran out, while the machine had no memory. |
| The record checker, seed 1, with kills, power cuts, pauses, wipes and backlogs on a heap of 256 MB | It held, over 10,911 commands |
| `upgrade --short --flows 20` from `b3d71c79` | Passed; 39,839 orders |
| `outage,away,empty-disk --short --third-party` | Passed; 10,918 orders |
| `power-cut` at 12,000 orders a second | Missed "comes back unaided" within 2 minutes. It was overloaded from its start, and met the barred handler and the lack of memory. No audit. |
| `kill-two,failover,power-cut`, and `failover,rolling-restart`, at 5,000 | Service came back after each fault. They were ended after five minutes, before their audits and most claims about time. |
| `rolling-restart`, in turn with `b3d71c79`, each ended early | Both missed "ready within 30 s": 91 s against 80, and 63 in the run above |

From a cold start on those cores, `b3d71c79` took 1,300 to 3,000 orders a second in seconds 10 to 34, and this build 550 to 1,500. Another run of this build took 6,200 by second 21. So a slower start is neither shown nor ruled out.

## Changed tests

`AdmissionTest` and its model are again as they were. The placement's and the paced loop's tests only gained cases. `SealPaceTest` and one script of `LoopScriptsTest` went with their designs, and have successors.
`WriteRateTest` is new, and two of its limits were loosened after it was written: lateness from 0.1 to 0.15, and RocksDB's share from 0.3 to 0.5. Its limit on the backlog became stricter in the same change.

## Not tried

Any full-size scenario to its end; a kill timed to a move between loops, or to a snapshot with late answers; a torn tail made by hand.
