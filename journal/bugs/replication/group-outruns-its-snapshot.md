# A group that rewrites its rows faster than they travel is not copied

Status: open.

**Found by** a model, in what was left of [an earlier bug](../replication/large-group-never-catches-up.md).

**How it shows.** In the simulator, clients overwrite a group's 400 KB of permanent records at 40 KB/s, and a node has memory for one second of that. A member with an empty disk is behind a narrow link. The group serves meanwhile, one replica short.

| The link, in KB/s | In 145 s |
|---|---|
| 30, 50 or 60 | No snapshot ends |
| 80 | 5 snapshots, and no seat |
| 120 | 25 snapshots, and no seat |
| 200 | A seat after 39 s and 14 snapshots |

A real node has 640 MiB for this, which is two minutes of the peak's busiest group, so it should need less to spare. That was not measured. A snapshot's own pace [no longer keeps a member behind for ever](pace-keeps-a-snapshot-behind.md), but it still wastes copies: at 20 KB/s on a fast link, a seat takes 48 s and four snapshots.

**Cause.** The rows to be sent again outgrow their memory, so the snapshot is pinned. The log since then outgrows its own, and the next snapshot begins from nothing.

**Why it stays open.** On a link that is slower than the writes, no copy can ever be up to date, so only refusing commands would help. For a faster one, two designs were weighed, and neither was built.

| Design | Why not |
|---|---|
| Refuse the group's commands while its snapshot loses ground | One slow link would then hold back a sound majority, and a member behind it would fall behind again as soon as it had its seat. |
| Keep the log for a snapshot on disk | It needs a new format of the log, and helps only if the writes later slow down. |

**Tests.** `BadLinkScriptsTest.andThoughItsWritesTakeAThirdOfTheLink` and `andThoughItRewritesItsRowsFasterThanTheyTravel`, which are expected to fail. The second asks for a seat after 45 s and one snapshot. The change that doubled the pace replaced it with an easier case, of 90 s and two to five snapshots. That was wrong, so it is back with its limits. The easier case stays beside it with no lower bound, which a real fix would have failed.
