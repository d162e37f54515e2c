# A forked group answers with old values unless its archive proves the loss

Status: fixed.

**Found by.** A model that tested from outside.

**How it showed.** Five nodes have an archive. Nodes 1, 2 and 3 acknowledge the values 3 to 42, which are uploaded. Node 3's volume is put back unmarked, and it boots with 4 and 5, as in [holders that stay away](../replication/holders-that-stay-away.md). The group showed `forked`, and a query got 200 with the value 2. The same followed if every disk was put back. The retry of a lost command also ran again, though its effects waited.

**Cause.** The archive's gate held only effects, events and an operator's changes.

**Fixed in part.** Once a group's log says that the archive has proved a loss, its clients' commands, queries and exports get 503, which names both ways on. The cluster map and operators' requests are still served, so nodes can start, and `semel backup detach` ends it. Timers and messages go on, and their effects wait.

- The log recorded some forks only once commands had made it as long as the archive's, and until then the status guessed. Now a primary logs the fork as soon as the archive names an op beyond its log, also during a detachment, and the guess is deleted. An accepted fork is attached again only once the log has passed that op.
- A deposed primary sees its successor's entries in the archive too. But it cannot commit the entry, and both the refusal and the status wait for that.
- A forwarding node replaced the reason of every 503 with "no majority was reached". It now passes the primary's reason on. Only real processes showed that.

**What failed.** At first every forked group refused. A model that tested from outside showed that two false verdicts, [after another host name](endpoint-put-back-forks.md) and [after an accepted fork](accepted-fork-forks-again.md), were then outages. It also got old values from `semel export`, with exit 0. So the feed is refused too, and a refusal takes proof: the archive names an op beyond the log, or it has other entries and reaches the op of the attachment. The log's byte for "not compared" keeps which kind a fork is.

**What was left.** If the archive is away until the log has outgrown its end and been trimmed, no hash can be compared. The group forks and holds its effects, but answers, because it looks as it does after another host name. The fix is to remove that false verdict first.

**Cost.** A group with a proved loss is down until an operator decides. Its nodes stay ready, and `semel status` counts it among those that serve, beside its warning.

**Before the group knows.** It answers until its nodes have read the archive, because a start must not wait for an archive that may be away. That belongs to [holders that stay away](../replication/holders-that-stay-away.md). In two runs on real processes with a sound archive, a client that asked without pause got no old answer. With `effects-wait = false`, no group compares its log with the archive.

**Fix.** [One history holds one log](../../decisions/restore/one-history-one-log.md): the false verdicts are gone, so every fork refuses. Groups whose effects do not wait compare too.

**Tests.** `ForkedGroupTest`, `ForwardedRefusalTest`, and `ForkScriptsTest.aForkIsToldFromAnOutageAfterTheLogHasBeenTrimmed`.
