# Why calls were late with a bucket and a standby

Status: latest.

The rows `lost-site` and `lost-small-site` ran 40,000 orders a second on separate machines, with SeaweedFS and five followers. Dispatch took 114 ms at p50, and 1.4 and 0.9 s at p99. A model read their statuses, which are 5 s apart. Nothing was run again.

## Before the take-over, the bucket was slow

A node uploads one segment at a time, and at most 40 a second. So their number shows the round trip.

| `lost-site` | Segments a second, a node | The archive's longest lag | Busy cores at the bucket's gateway, with steal |
|---|---|---|---|
| With followers | 6 to 26, mostly 15 to 22 | 1.9 s | 3.8 to 4.4 |
| After them, from second 630 on | 29 to 37 | 0.2 s | 2.1 to 3.4 |

Each follower reads the whole log, so five add 160 MB/s to the 32 that are written, all through one gateway. A segment then takes about 50 ms, and a call waits for one and a half of them after a commit of 25 ms. That is the p50. No upload hung, and segments have no queue in common with checkpoints.

The standby's lag of 10 to 48 s is counted from the start of its last finished round, so it spans two rounds and a pause. The followers used about one core each, which points at the same gateway. The lag loses nothing.

## After it, the first checkpoints queued

The lags of 21 and 27 s came only after the take-over, before the calls were released. A group of the new history waits for its first checkpoint. A node uploaded two at a time, and finished about 0.9 a second, with four other nodes doing the same or none. The first node to start led 30 groups.

Checkpoints that calls wait for now go eight at a time. Each holds a part of 4 MiB. `ArchiveUpkeepScriptsTest.aNodeUploadsItsGroupsFirstCheckpointsSideBySide` fails without that. **The gain on a real bucket is not measured.** If its bandwidth is the limit there is none, and groups then finish together where some were early.

## The logs

The nodes of these runs and of `real-peak` logged no error. Their warnings were of the founding, of peers that were down, and of the operator's releases. Two more showed in statuses alone:

- "Its archive fails: it does not answer", for a few seconds at nodes that had just started.
- "It cannot checkpoint or prune its archive", at three nodes within a minute of the take-over. The bucket had reset a request five times, and a later try passed. Our guess is that two nodes sent one part, and that the bucket refused the second before reading it. That was not checked.
