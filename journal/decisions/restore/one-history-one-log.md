# One history holds one log

Status: in force.

**Problem.** Disks that are put back can lose entries that the archive has. A group compared one op of the archive with its log, from what its node had read at its start or heard since. Two exceptions spoiled even that: nodes uploaded to what they took for a copy, and an operator could accept a fork in place. So there were [false forks](../../bugs/restore/endpoint-put-back-forks.md), [forks that came back](../../bugs/restore/accepted-fork-forks-again.md), [true ones that answered](../../bugs/restore/forked-group-answers.md) because they looked like the false ones, and [missed ones](../../bugs/restore/checkpoint-of-an-abandoned-log-bars-the-end.md) that [corrupted a restore's findings](../../bugs/restore/findings-join-two-branches.md).

**Decision.** In each view and every mode, a group uploads nothing until it has read the ends of all streams and its latest checkpoint, and found them on its own log. Each view logs that it has yet to compare, and then that it has. So the log always knows an op from which an archive can have nothing of it, and that op decides once the hashes have been trimmed. Any difference is a fork. A forked group refuses its clients, and never uploads to that archive again.

Deleted: uploads to a copy, the empty entries that passed an abandoned log, forks without proof, `provesLoss`, and each node's memory of the ops that it found at its start. The product still grew by about 550 lines, most of them the reader and the logged record. The estimate had been that it would shrink by 70.

## Attacks

| Attack | Answer |
|---|---|
| A member that ran all along behind a partition read the archive long ago | The reading must begin in the view. |
| A deposed primary sees its successor's entries | It logs a fork that can never commit, and the refusal waits for that commit. |
| A backup uploads a checkpoint at the very entry that starts a view, before it has stored that the view is uncompared | The record names the view that matched, and a checkpoint at an entry of a later view waits. |
| The archive is away at a fail-over | The group serves. Refusing until the comparison would turn each outage of the archive into one of the cluster. |
| The disks go back during a detachment | The record outlasts every mode. Calls may have left before the fork is found, so the archive gets a note that it is incomplete for good. |
| The nodes use another archive for a while, and return | The record has an op for each archive's identity. One op for all would be renewed by the other archive. |
| An archive loses its object `semel-archive`, and gets a new identity | An archive that is not listed is judged by the highest op of those that are. An equal hash overrides every op. |
| A copy gets no marks, so it could pass for complete | It gets a note. That names the log's next op, since the "copy" may be the original under another name, which must become complete again. No comparison reads notes. |
| An unmounted folder reads as empty | The reading also checks the origin. |
| A listing lags | Each end is asked for by name. |
| A damaged object would make every reading fail | It is passed over, as a restore with `--incomplete` does. |
| Full disks take only tiny entries, so the view's entry would hold up queries and expiry | It is logged once there is room, and nothing is uploaded until then. |
| An earlier release's archive has the marks of an accepted fork | Marks before the latest checkpoint are not compared. |
| An earlier release's flag was set while it uploaded to a supposed copy | That flag is never evidence. A fork that level 11 proved goes on refusing, and one that it guessed only holds effects, until it is detached. |

## What a fail-over's calls wait for

One reading, and then one more commit, before the upload that they always waited for. The groups that a node takes over share a round, and up to 32 reads run side by side. A group that asks during a round waits for the next.

| Reading, counted by `ArchiveReaderTest` for 5 streams and 13 groups | Requests | In a row |
|---|---|---|
| A task for each stream and group, each reading the manifest for itself | about 100, by reckoning | 9 |
| **The same, with the manifest read once, beside them** | 82 | 5 |

That is 4 for each stream, 4 for each group and 10 more. A stream that the node has not heard of adds 4 in a row. It was not timed against a distant bucket. Keeping the reading's marks as the node's knowledge was rejected: it may see a segment that its writer has yet to confirm.

## What remains

- Until the archive can be read, a forked group answers.
- Below level 12 nothing is logged, so during a rolling upgrade a fork shows only while the log has the hash, or is shorter than the archive. A group whose effects do not wait then only stops uploading.
- A snapshot may hold entries that had not committed, and that the lost log replaced. If the archive ends among those very ops, only the hash tells, so a log that is trimmed before the first reading hides that fork.
- A member that is cut off with a lost entry can still upload it after the reading. The group forks when it hears of that, if that is the archive's highest op, or at a later view that still has the hash.
- A copy shares the original's identity. A log that has matched a stale copy is not told from the original's lost one once it is trimmed.

**Wrong guesses.** The simulator's first check of the verdict sent a query of its own. In 3 of 400 runs the retries of a forked group's clients filled its tiny queue, so that query only ever got 429. The check now counts any client's refusal. Three more of 500 runs broke the new steps' own assumptions. In one, frames from before the put-back proved four of five disks old, so the group had no majority and gave no verdict. In two, the streams had stalled before the snapshot, so nothing archived was lost. The receivers had seen the lost views, and the true alarm that this raised was archived, and outlasted a restore. The simulated operator now adds `--incomplete` there, as that alarm says.

**Tests.** `ForkedGroupTest`, `ForkScriptsTest`, `ArchiveReaderTest`, and `BackupTest.disksThatWereAllPutBackUnmarkedServeNothingUntilAnOperatorAcceptsTheLoss` on real processes. `Disasters` renames the archive, and puts disks back between a stream's end and a checkpoint, and during an outage. Its checker `Forks` demands that a group is forked exactly if it has lost an archived entry, and that no history holds two logs. The planted mistakes are `87a` to `87d`.
