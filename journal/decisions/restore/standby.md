# A standby that repeats no call

Status: in force.

**Problem.** A take-over passed over all the data three times: the trial read it on one machine, each node built its groups, and the new cluster answered nothing until it had uploaded them again. By arithmetic that is half an hour at 100 million orders. Restores have also bred more bugs than any other part, so a second way to restore must not need a second argument for safety.

## The rule

A plan now names each group's op **and hash** at its end. `StoreBuilder` keeps a group only if its store is at exactly that point, and builds any other as before. A follower writes each entry's hash into the store's checkpoint, and every other write of a restore puts 0 there. So after any crash the store itself says which rows it has. Nothing that the follower decides, remembers or notes can change a result. The seal, the plan and `HistoryStart` are those of any restore.

| Option for knowing that a folder may be kept | Verdict |
|---|---|
| Link it by hashes to the plan's checkpoint | The take-over would read all entries since that checkpoint, which is up to 8 GB. Remembering the links needs a file of its own. It also does not show that the entries after the checkpoint are the plan's. |
| Trust the notes in the archive | They can be newer or older than the folder. |
| **Compare it with the hash at the plan's end** | Chosen. Every builder must arrive at that hash, so no two nodes can differ, even in an archive with two logs. |

A folder that is *ahead* of a complete archive proves that the archive has lost entries. Dropping them in silence would destroy the only evidence, so the take-over is refused until it gets `--incomplete`.

## The three passes

| Pass | Now |
|---|---|
| The trial | It begins each group at a follower's note, which has the op, the hash and what the group has heard of others. A note that does not lead to the plan's end is passed over. The trial only avoids a refusal after the seal, so a wrong note can cost no more than that. |
| The build | It applies the last seconds' entries. |
| The first upload | A checkpoint that calls wait for borrows the files that the old history's last checkpoint has. Only files that were [read and found sound](../../bugs/restore/standby-borrows-a-damaged-part.md) are borrowed. Another checkpoint follows at once with its own, and the old history expires only when no kept checkpoint borrows. |

We first meant only the first checkpoint to borrow. But a gap in the next half hour would then hold calls for a whole upload, so bridges go on sharing what is borrowed.

## Measured

Three nodes and 16 groups, with the archive in a folder on the same machine. That was far too busy for its times to mean much, so these are counts, each of one run. Each cell has a store of 620 MiB, and then one of 1,200 MiB. **No store near 100 million orders was run, and no distant bucket.**

| | Before | Borrowing alone | From a standby |
|---|---|---|---|
| The trial, MiB read | 750; 1,333 | 750 | 8; 12 |
| Its CPU, s | 29; 16 | 22 | 2.6; 1.8 |
| The build, MiB read | 908; 1,488 | 906 | 459; 514 |
| Its CPU, s | 23; 15 | 19 | 4.5; 3.3 |
| The first upload, MiB | 488; 1,018 | 269 | 269; 508 |

What is left of the build is the store's own check when it opens: 256 MiB and the open files.

We expected the upload to stay level too, and at these sizes it did not. Only the files of the old history's last checkpoints can be borrowed, and in the larger store those had 651 MiB. The rest is bounded by a group's 128 MiB of log between checkpoints, which these groups had hardly passed, and by its open files. By arithmetic that is at most about 4 GB for 64 groups, shared by all nodes, against 80 GB for a week of orders. **Permanent rows are in every checkpoint whole, so that part still grows with them.**

## What we got wrong, or nearly

- A follower that still ran when its own site took over would have seen a new history, and emptied its folder to follow that. It now ends if the plan lists its node, and follows another cluster's history only once that has all its checkpoints.
- An old node can finish a checkpoint after the seal, beyond the plan's end. A follower that installed it would pass for a witness of a loss, so none is installed after the seal.
- Streams are read one after another, so a live cluster shows gaps that are gone a moment later. A follower gives up its group only if two rounds stop at the same entry.
- Looking for each group's checkpoint in each round would take over 300 requests. Rounds go by the streams' marks alone.

## Checks

The simulator's `Standby` follows the archive in every run that has one, apart from those of `once` names, with power cuts inside its writes. It restores a copy of its folder by each take-over's plan and by drills of its own, cuts the power in that too, and compares every row with a plain restore's. Seeds 1 to 140 made 1,459 comparisons, of which 874 kept a group, and cut the power 709 times. Mistakes 88a to 88c were caught by seed 1, and 88d by seed 41. No seed showed a fault in the first version.

`ErasureTest` searches a real follower's bytes after a purge, and fails if the follower runs no eraser. `StandbyTest` takes over from a folder and from SeaweedFS. The record checker's `--standby` does so under load, on three nodes. Seed 1 passed with one take-over from a standby, by `--incomplete`, and seed 3 with three to the end. Seed 4 passed on one node, with four take-overs to an earlier time, which keep nothing of the standby. Seed 2 broke no rule but was too thin to judge: on cores with no idle time, its kills left only 44 commands acknowledged under faults.
