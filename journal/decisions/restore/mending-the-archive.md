# Any loss in the archive is mended by a note and new checkpoints

Status: in force.

**Problem.** Nodes checked only the archive's newest objects, and mended a loss by writing the same names again. [A lost older object](../../bugs/restore/lost-checkpoint-part-goes-unnoticed.md) and [a late delete](../../bugs/restore/late-delete-leaves-a-hole-in-the-archive.md) each left an archive that counted as complete and could not be restored.

**Decision.** Each node audits the latest checkpoints of the groups that it leads and the last 72,000 segments of its streams, at about one listing a second. The primary of group 0 takes absent nodes' streams.
A loss is noted with the ops that it may touch. A group whose latest checkpoint lies before a noted op uploads another, after which a restore to the end needs nothing that was lost. Notes already made every node forget what it knew, so no message was added.

| Question | Chosen | Rejected, by reasoning |
|---|---|---|
| How do readers pass a hole? | It is filled with segments that have no entries, which makes it an ordinary gap. Earlier builds read those too. | Teaching the binary search, the reader and pruning to skip. They could then not tell a hole from a copy that is still being made. |
| How is a segment taken back? | The node goes on in a new stream, whose number earlier builds take for another node's. | A conditional delete, which not every store has. Leaving it there, since its marks claim ops that the archive lacks. |
| Is a 404 confirmed by a second request? | No. A false alarm now costs only a note and checkpoints. | |

**Limits.** From a loss until the next checkpoints, a restore fails and names the object. A round of the audit takes seconds on a small cluster, and by estimate minutes at the peak. Objects that only a restore to an earlier time needs cannot be made again, and only `semel backup verify` looks for them.

**Cost.** About one more request a second from each node, and one more worker thread.

## As built in 2.0.0

Nodes check after each write, and every 2 s, that the archive still has its newest objects. If those were lost, it counts as incomplete until they have uploaded again. Each group also logs how far it is archived, within about a second, so it notices a loss from while its nodes were stopped. They also list the older objects that a restore to the latest time needs, one folder a second, ask for those that a listing lacks, and replace lost ones with new checkpoints. A lost segment leaves a gap. So does a damaged one at the end of a stream, which the next node to start deletes.

The archive holds the log of the whole retention and up to an eighth more. It also holds *checkpoints*, which are incremental copies of each group's state, taken after 128 MiB of log, half an hour or an eighth of the retention. Expired objects are deleted every 10 minutes, by a majority's clocks, but never those that a restore to the latest time needs. A restored cluster's predecessor is deleted, with its jars, one retention after the first checkpoints that no longer borrow its files.
