# Three losses that no fix can close

Status: in force.

**The problem.** Three pages stood among the open losses and leaks for several releases, each with an argument that it cannot be fixed. Each argument was its own fixer's. A list of open bugs that can never shrink hides those that can, so a model that had written none of the arguments tried to break them. All three held. They are now [assumptions](../../../docs/guarantees.md#assumptions), and stated only there.

Each argument names two runs that need different behaviour, and that leave the survivors with the same bytes. An attack must find something that tells the runs apart without breaking another promise.

| Limit | Attack | Why it fails |
|---|---|---|
| [A disk is put back, and both other holders stay away](../../bugs/replication/holders-that-stay-away.md) | Have a fourth node witness each holder's position before the commit | The two other nodes may be down, and the group must commit with three |
| | Have the holder raise a counter before it acknowledges | The counter is on the disk that is put back. One outside it is a new dependency of every commit. |
| | Let clients carry the highest op that they have seen | It stops only a client that saw the lost command. Any other reads the old state, so the assumption stays. It would report some losses sooner. |
| | Never go on without an absent member | The run with two faults then stops for good |
| [A message's target is put back further than its sender](../../bugs/restore/older-target-loses-a-messages-run.md) | Send the message again | Its input is gone once it has closed. "Add 1" and "add 2" leave equal disks. |
| | Keep closed messages | Snapshots can be any time apart, and a purge must erase them |
| | Stop the target once a sender proves the loss | It can be done, but returns nothing, and until the next message the target answers as before. The target has lost acknowledged commands of its clients in the same way, so this is the first limit with five disks. |
| [Level 7 purged a key long ago, and left its refusals](../../bugs/applications/upgrade-keeps-a-purged-keys-refused-message.md) | Find the purge's traces | Its row, its blanked answers and its request for erasure have all expired. A key that deleted its own records looks the same. |
| | Blank every refusal that is older than the group's last erasure | It destroys the only copy of other keys' refused inputs, which is a loss in place of a leak |
| | Hide those refusals' inputs | The bytes stay on the disks, which is the leak |

**What the check changed.** The first two are one assumption: fewer than three members are old or absent, unless the old ones are marked or an archive has the entry. With an archive, [a forked group refuses its clients](../restore/one-history-one-log.md).

**Tests.** Each limit keeps its test, which is expected to fail, so a change that closes one shows. `AssumptionsTest` plays both runs of the first, and compares the bytes.

## The pairs of runs behind the assumptions

Each [assumption](../../../docs/guarantees.md#assumptions) below has two runs in which Semel sees exactly the same, so it must act the same. For the first two, no protocol can do better, because the first run has only two faults and the survivors must serve.

**A disk is put back.** Nodes 4 and 5 are down in both runs.

| | Two faults | Three faults |
|---|---|---|
| At time T | The power fails | Node 3's volume is snapshotted |
| Then | | Nodes 1, 2 and 3 acknowledge a command. The power fails, and the volume is put back. |
| At last | Nodes 1 and 2 never return. Nodes 3, 4 and 5 boot. | The same |
| Result | They serve after `restart-wait` | They serve after `restart-wait`, without the command |

The same holds with no wait if 4 and 5 keep running, see the others stop, and do not hear them run again. So `restart-wait = "forever"` does not close the gap, and it gives up the first run. If every disk is put back, each group returns to its own snapshot, so a message's target can lack a run that its sender has closed, and no disk has that message any more.

**A machine is put back with its memory.** Nodes 4 and 5 are cut off in both runs, and rejoin at the end. A primary that goes on to write other commands is exposed by [its entries' hashes](../../../docs/protocol.md#forks).

| | Two faults | Three faults |
|---|---|---|
| At time T | Node 3 is suspended | Node 3 is snapshotted with its memory |
| Then | | Nodes 1, 2 and 3 acknowledge a command |
| At last | Nodes 1 and 2 die. Node 3 resumes. | Nodes 1 and 2 die. Node 3 resumes from the snapshot. |
| Result | Nodes 3, 4 and 5 serve | They serve, without the command |

**A receiver that acts on its first call is restored.** Until a reply has counted a reservation, it says just what a sound one says.

| | It acts in one transaction | It reserves, and acts at once |
|---|---|---|
| The fence shows | No reservations | No reservations |
| An effect call | Is lost | Acts. The receiver fails before it replies, and is put back from a backup. |
| The next fence shows | A new clock, and nothing taken | The same |
| Result | The effect must be sent again | It is sent again, and acts twice |

**The archive loses its end.** Only third parties are called in both runs.

| | The cluster is lost | The archive's end is lost too |
|---|---|---|
| At time T | Every node is destroyed | The archive's storage is snapshotted |
| Then | | An order is archived and charged. Every node is destroyed, and the storage is put back. |
| Result | The restore is a fail-over | The same restore runs, and the order's retry can act again |

**A lost command is retried after the release.** By `--retries-over`, the operator says that the second run will not happen. In the same way, no node has seen the paths and addresses of the calls that the archive lacks.

| | A new command | A late retry |
|---|---|---|
| After the archive's end | | A command runs, and its call acts |
| Then | Every node is destroyed. The archive is restored and released. | The same |
| At last | The command arrives for the first time | It arrives again, with the same bytes |
| Result | Its call must be sent | It is sent, and acts again unless it has the same idempotency key. Or it is cancelled, and counts as withdrawn. |

**A clock is wrong.** If three members are up and one clock is a day ahead, that one may be fast, or the other two slow.
