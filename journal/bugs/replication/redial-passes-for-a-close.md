# A new connection passed for the old one's close

Status: fixed.

**Found by** a model, testing from outside. It came with the fix that reports a new connection to the failure detector.

**How it showed.** Two backups were suspended while the other three nodes committed and were killed. The primary returned on an old volume, and the two
resumed. They vouched for it, and a read gave version 1 where 21 had been acknowledged.

**Cause.** A connection that was replaced, reset or dropped by this node was reported as the peer's close, which proves that no heartbeat was missed.
It could also take back a silence.

**Fix.** Only the peer's own close counts as one. Any other end of the connection for heartbeats is a silence that cannot be taken back. The peer is then ignored until that silence has lasted
one timeout, so that replicas see it. A silence is also noted before its node is published as down, where it could come 50 ms later.

**Cost.** A node whose connection for heartbeats is reset counts as down for 300 ms, even if it dials again at once.

**Test.** `OldDiskScriptsTest.soDoNodesThatWereSuspended`, and `PeerNetworkTest.aResetIsNoClose` and `aCallerThatDialsAnewIsReportedBeforeItIsWelcomed`.
