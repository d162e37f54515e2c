# A machine that is put back is missed if its peers stopped just after the snapshot

Status: accepted as a limit, and partly fixed.

Fixed for a primary that writes on, by [chaining entries by hash](../../decisions/replication/hash-chain.md). The rest is a limit, which the manual states as [an assumption](../../../docs/guarantees.md#assumptions).

**Found by** a model, while testing [the fix for a machine that writes more than it lost](put-back-machine-outruns-its-loss.md).

**How it showed.** In the simulator, a primary was put back with its memory to before one command, and then took twenty. It was found out if its peers
had run for 100 ms after that command. It was missed if they all lost power within 80 ms, and the command was then lost.

**Cause.** A checked offset reaches a peer's log after a heartbeat each way and a sync at each end, which can take 0.2 s. Until then the peer knows only the
durable position, which the machine can pass again. A peer that loses power at once has logged neither.

**What is fixed.** A primary is found out [if its peers went on to a new view](put-back-primary-keeps-other-entries.md), unless it restarts before it meets them.

**What no fix can close.** Take a primary P, backups A and B, and two members that are cut off. In one run, B is suspended at time T, and P and A lose power for good.
In the other, B is snapshotted at T, the three acknowledge a command, P and A lose power, and B is put back. B and the two others are the same in both runs. The first has
two faults, so they must serve; then they serve in the second too, without the command. No wait in the commit path changes that, since only P and A would have logged more.

**Tried and failed.** What remains is a primary whose entries a returning holder could contradict. A prototype had each replica without a primary send the checksum of its last
entry to that entry's author, which gave up its disk if its own differed. The test below then passed, and the command was kept. It was not landed, for three reasons.
The new message makes an earlier build of level 4 drop the rest of its frame, in the middle of a view change. Nothing makes it arrive before the author's own entries
or report. And it missed the case that is now fixed. A whole fix puts a checksum of the log into every entry's identity, and so changes most messages and stored entries.
Making commits wait for checked offsets would add two syncs and two round trips to each, and was not built.

**Test.** `OldDiskScriptsTest.soIsOneWhosePeersStoppedAtOnce`, `ForkTest` and `AssumptionsTest`. The test before it gives the peers 250 ms.
