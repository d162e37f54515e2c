# A machine that is put back with its memory is missed if it soon writes more than it lost

Open.

**Found by** a model, while fixing [the simpler case](bug-machine-put-back-with-its-memory.md).

**How it showed.** In the simulator, a primary was put back to before ten commands, and took twenty larger ones before it met a peer. It kept its
identity, and so its vote, without the ten.

**Cause.** Peers know a disk by its boot and its log's offset. The boot is in the memory that was put back, and the offset has grown past the one that
they remember.

**Tried and failed.** No fix was built. An offset cannot tell two histories apart, so frames would have to carry a hash of the log, and a node would
have to keep that hash for every offset that an absent peer may remember.

**Test.** `OldDiskScriptsTest.soIsOneThatThenLogsMoreThanItLost`, which is expected to fail. The test before it is the same without the commands.
