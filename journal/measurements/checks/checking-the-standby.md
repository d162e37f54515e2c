# Checking the standby and growth from outside

Status: latest.

A model that had not written the code tested real processes, on the build before 54e993fb3 and then with its fixes, which are 54e993fb3 and 57e070c9e. The machine was overloaded, so nothing was timed.

## What broke

| Find | Now |
|---|---|
| [Key maps took a handler's memory](../../bugs/load/key-maps-took-a-handlers-memory.md), on heaps above 4 GB | Fixed |
| [A new history borrowed a damaged part](../../bugs/restore/new-history-borrows-a-damaged-part.md), and could not be restored | Fixed after `--at`. A standby can still do it. |
| [An unneeded checkpoint stopped a standby after the seal](../../bugs/restore/unneeded-checkpoint-stops-a-standby.md) | Fixed |

All three came from reading, and asking what the new path reads that the old one did not, or the reverse. No random fault found anything in the product.

## What held

| Tried | Result |
|---|---|
| Three followers killed eight times, one left running through a take-over, and a take-over killed five times before its seal | All 3,333 acknowledged commands were kept, and no `at-most-once` call was repeated. |
| A node started on a follower's folder, and a follower on a restored one | Both were refused. |
| A third site that followed into the next history, and took over with `--at` before its position | It kept the earlier commands and dropped the later. |
| Four segments deleted behind a paused follower | It waited for the next checkpoints, and went on. |
| An archive that lost its last 9 s, which the follower had read | Refused before the seal, also with `--at`. With `--incomplete`, 2,063 commands and retries repeated no call. |
| Three take-overs in a row that borrowed 36 MiB, with a purge between, then idling, expiry and a fourth | Nothing was lost, and the lenders' parts all went. |
| Growth with a node of `b3d71c79`, or one that was down | Refused. |
| From three members to five with five kills and two wiped disks, most of them after the last member had joined | 5,297 commands were kept and called once, with two founders down and after a restore. A first run was void, since a node did not start within a minute while the machine thrashed. |
| From one member to five in 16 groups, with seven kills while it grew, one of them of all nodes | The same for 1,465, and a standby kept all groups. |
| Mistakes 10a, 27b and 62a | Caught by seeds 1, 11 and 3 |

We wrongly expected an idle group to borrow for ever, and so keep the old history's purged bytes. Its idle entries bring the next checkpoint. We also found that a store of under 15 MiB borrows nothing, so small tests of restores never reach that code.

## The record checker was wrong once

`--standby --size 5 --restores lossy,latest --faults restore,kill,pause --backup 1 --groups 4 --seconds 200 --seed 5` failed one rule: `semel backup verify` missed a stream's first segment. Group 0 had got a new primary within the lost seconds, and a new primary prunes at once. The fault deleted that pruning's manifest, and did not bring back what it had pruned. So the object was truly missing. `b3d71c79` says the same on one node, with no standby.

The checker now puts such objects back *after* the restore, so the restore meets the same fault, and `verify` must still find nothing. The same command then passed, with two lossy restores. Its timing differs from run to run, so only the case on one node shows that putting them back is the cure.

## Not tried

A bucket, a forked archive, power cuts, a take-over killed inside its build, a search of the bytes after a purge, growth in zones, and a handler that really uses 1 GB.
