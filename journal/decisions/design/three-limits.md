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
