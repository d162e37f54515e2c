# A snapshot's pace could keep it behind its group for ever

Status: fixed.

**Found by** a model, reading why [a group outruns its snapshot](group-outruns-its-snapshot.md).

**How it showed.** In the simulator, snapshots were paced at 20 KB/s on a fast link, and clients overwrote a group's 400 KB at 40 KB/s. An emptied member had no seat after 90 s.

**Cause.** Each snapshot came too late for the log after it, and the next had the same pace. That page blamed the link. But a real node paces moves at 30 MB/s, which four groups may share, so its own limit can be the slower.

**Fix.** Each snapshot that no entry has followed doubles the pace of that group's next. The member now has its seat after 48 s and four snapshots. A first snapshot is paced as before.

**Not chosen.** No pace at all for a repeat, since a change of primary can cause one too. No pace once a snapshot is pinned, since a receiver cannot tell that, and it may cover all of a group's files.

**Cost.** Repeated snapshots take more of the network than a move's or a healing's limit.

**Test.** `BadLinkScriptsTest.andThoughItRewritesItsRowsAtTwiceTheSnapshotsPace`, which allows 90 s and five snapshots. [The stricter case](group-outruns-its-snapshot.md) still fails.
