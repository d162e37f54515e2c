# A group that rewrites its rows faster than they travel is not copied

Status: open.

**Found by** a model, in what was left of [an earlier bug](../replication/large-group-never-catches-up.md).

**How it shows.** In the simulator, snapshots travel at 20 KB/s, and clients overwrite a group's 400 KB of permanent records at 40 KB/s. A member with an empty disk has no seat after 45 s. The group serves meanwhile, one replica short. A real node takes in up to 100 MB/s, so it takes a link that is slower than the group's writes.

**Cause.** The rows to be sent again outgrow their memory, so the snapshot is pinned. The log since then outgrows its own, and the next snapshot begins from nothing.

**Why it stays open.** Two designs were weighed, and neither was built.

| Design | Why not |
|---|---|
| Refuse the group's commands while its snapshot loses ground | One slow link would then hold back a sound majority, and a member behind it would fall behind again as soon as it had its seat. |
| Keep the log for a snapshot on disk | It needs a new format of the log, and helps only if the writes later slow down. |

**Test.** `BadLinkScriptsTest.andThoughItRewritesItsRowsFasterThanTheyTravel`, which is expected to fail.
