# Restores and upgrades under load

Status: latest.

A model ran these on 16 shared cores, with a load average of 20 to 200. So the audits count, and the times say little.

## The `restore` scenario

`bin/larkfield chaos --scenario restore --rate 1000 --flows 50`. The bucket was SeaweedFS on the same cores.

| Archive | Orders | Audit | Serving after | Lost | |
|---|---|---|---|---|---|
| Folder | 72,257 | Clean | 40 s | 623 ms | Passed |
| Bucket | | None | 101 s | | Failed. [The release](#the-release-that-failed) took five tries, and the script ran out of time with unknown effects still to decide. The lab was then killed, while the machine was short of memory. |
| Bucket, the same seed, with that fixed | 42,270 | Clean | 35 s | 1,174 ms | Missed the limit of 1 s lost |

A run between the last two found the killed lab's nodes still uploading to its bucket, and `semel restore` rightly refused to choose between two clusters.

## Earlier builds' data

Ten clients wrote to the built-in outbox on five nodes. Each order had a record, two chained keyed calls and an at-most-once call. All nodes were killed under that load, and started from today's packaged archive.
Every record and outcome was then read back, every command repeated, and every action counted. No destination was fenced, which leaves those to `FrozenDataTest`.

| From | Orders before | In all | Wrong | Unknown at-most-once calls |
|---|---|---|---|---|
| b2a142f | 1,457 | 2,636 | 0 | 21 |
| 8faf95b | 1,554 | 2,574 | 0 | 39 |
| e92b62ad | 3,136 | 3,817 | 0 | 30 |
| 2521bc68 | 2,010 | 2,401 | 0 | 31 |
| 35164017, rolling, with a timer and a message for each order | 547 | 4,862 | 0 | 0 |
| Today's build, by the restore's checklist, with the same | 1,625 | 3,361 | 0 | 19 |

The longest wait in the rolling upgrade was 5.8 s, which was not looked into.

The checklist was also followed from a stale copy of the archive, with `stable-names`, and clients retried. `release` demanded both declarations, and none of 3,996 orders acted twice.
The load ran on before the release and each order forks, so 2,733 calls became unknown, and 447 messages had not run. The script decided none of those, so it does not show that they end rightly.

## The release that failed

`RestoreCommandTest` failed again on a loaded machine, this time with its message: one group's primary did not answer the forwarded release in time. The command already waited for silent receivers, but gave each group one chance.
Nodes that have only just started are when that is likeliest. It now asks again in the groups that failed, for the same 40 s. `aReleaseWaitsForGroupsThatHaveNoPrimary` failed without that. Other operators' commands are still sent once.
