# A machine that was put back with its memory was missed if it soon wrote more than it lost

Status: fixed.

**Found by** a model, while fixing [the simpler case](machine-put-back-with-its-memory.md).

**How it showed.** In the simulator, a primary was put back to before ten commands, and took twenty larger ones before it met a peer. It kept its
identity, and so its vote, without the ten.

**Cause.** Peers knew a disk by its boot and its log's offset. The boot is in the memory that was put back, and the offset had grown past the one that
they remembered.

**Fix.** A node keeps a *checked offset* for each peer: how far its log was durable when that peer's heartbeat last found nothing missing. It logs that,
and then tells the peer, which logs it too and echoes it. No write of the node's own raises it, so an echo above it proves a rollback, also after a restart
of either node. After a break a peer takes no frame until a heartbeat has shown the checked offset. A connection that replaces an open one counts as a break.

**Cost.** A log record of about 100 bytes every 50 ms under load, and a few more syncs after each checkpoint of an idle node. Frames that arrive
before the first heartbeat after a break are dropped, and sent again. The record is written only once a group's members all support level 4.

**Tried and failed.** On paper: a hash of the log must be kept for every offset that an absent peer may remember, and a machine's clock and random
state may be put back with it.

**What is left.** [Peers that stop within 0.2 s](put-back-by-a-moment.md) of the first lost write.

**Test.** `OldDiskScriptsTest.soIsOneThatThenLogsMoreThanItLost` and the two after it, `RollbackDetectorTest`, and
`PeerNetworkTest.aCallerThatDialsAnewIsReportedBeforeItIsWelcomed`. No real machine was put back: that needs CRIU 4.2, and Debian has 3.17.
