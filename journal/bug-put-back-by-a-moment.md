# A machine that is put back is missed if its peers stopped just after the snapshot

Open.

**Found by** a model, while testing [the fix for a machine that writes more than it lost](bug-put-back-machine-outruns-its-loss.md).

**How it showed.** In the simulator, a primary was put back with its memory to before one command, and then took twenty. It was found out if its peers
had run for 100 ms after that command. It was missed if they all lost power within 80 ms.

**Cause.** A checked offset reaches a peer's log after a heartbeat each way and a sync at each end, which can take 0.2 s. Until then the peer knows only the
durable position, which the machine can pass again. A peer that loses power at once has logged neither.

**Tried and failed.** Checked offsets shrank the gap from any length to this one. Closing it would make each commit wait until peers had logged that
it was durable at the others, which is a second sync and round trip for every command. That was not built.

**Test.** `OldDiskScriptsTest.soIsOneWhosePeersStoppedAtOnce`, which is expected to fail. The test before it gives the peers 250 ms.
