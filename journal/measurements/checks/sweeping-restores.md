# Sweeping new seeds of restores

Status: latest.

A model ran the restore workloads alone, on two to four busy cores for under an hour: three seeds in four of `Disasters`, and one of `RestoreRun.ofMessages`. A seed took over a second of a core, so 20,000 need about seven core-hours. **That many have not been run.**

| Code | First seed | Seeds, at least | Failed |
|---|---|---|---|
| 66d08ff9 | 5200000000 | 800 | 11 |
| With most of 061c4d0a | 5200001000 | 1,400 | 10 |
| 061c4d0a | 5200003000 | 1,000 | 2 |
| dce07e48 | 5200005000 | 800 | 3 |
| a9fc791e, with every fix | 5200007000 | 600 | 0 |

No action ran twice, and no run of messages failed.

| Failures | Cause |
|---|---|
| 12 | The old cluster pruned, expired or left a gap [between a trial and its seal](../../bugs/restore/drain-adds-a-gap-after-the-trial.md). Most were judged by their messages. |
| 2 | [A shut-out cluster's lift](../../bugs/restore/next-primary-shows-an-unarchived-lift.md). |
| 2 | [A blocked release](../../bugs/restore/fail-overs-block-a-release.md). |
| 1 | [A false withdrawal](../../bugs/restore/pending-withdrawal-outlives-a-repeat.md). |
| 1 | [A sound archive that counted as incomplete](../../bugs/restore/young-history-counts-as-incomplete.md), by its message. |
| 5 | The check allowed no alarm at a release, even after all disks had been put back. One of these was judged by its message alone. |
| 3 | The check took a call for archived when it was not: behind a gap that no mark had joined, or by another history's op. |

`RestoreScriptsTest` keeps eleven of these seeds. Any change to the order of events gives a seed another run, so each fix of the product has a direct test as well, apart from an expired source and a later history's pruned start.
