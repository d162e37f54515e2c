# Two processes that claimed one node's address displaced each other

Status: fixed.

**Found by** a model, while fixing [the case of a copy at another address](../restore/restore-drill-stops-the-live-cluster.md).

**How it showed.** A copy that ran with `--bind` and the live cluster file gave the live node's number and address. Each of its connections closed the
live node's, and views changed.

**Cause.** The newest connection won, so that a node which has restarted need not wait for its old one to time out. Its greeting was the same as a copy's.

**Fix.** Each process draws a number, and gives it when it calls and when it answers. The node is the process that answers at its address. While that one takes
heartbeats, any other is refused, and one that called first is cut off.

**Cost.** Eight bytes in each greeting and welcome. Only upgraded nodes tell the two apart, and only if the live one is upgraded too.

**Tried and failed.** On paper, keeping the older connection while it is heard from. A copy that called during the live node's restart would then lock it out.

**Test.** `PeerNetworkTest.ofTwoProcessesThatClaimOneAddressOnlyTheOneThatAnswersThereIsHeard`, with either process first.
