# Two processes that claim one node's address displace each other

Open.

**Found by** a model, while fixing [the case of a copy at another address](bug-restore-drill-stops-the-live-cluster.md).

**How it showed.** In a test, a second caller that gives a node's number and address is admitted while the first is connected. A copy that runs with
`--bind` and the live cluster file calls in that way, and each of its connections closes the live node's.

**Cause.** The newest connection wins, so that a node which has restarted need not wait for its old one to time out. Its greeting is the same as a copy's.

**Tried and failed.** No fix was built. Keeping the older connection while it is heard from would tell them apart, but not say which is the real node.

**Test.** `DuplicateCallerTest.theSecondDoesNotDisplaceTheFirst`, which is expected to fail.
