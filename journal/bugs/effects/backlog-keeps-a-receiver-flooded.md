# A backlog keeps a small receiver flooded

Status: fixed.

Fixed by [one window](../../decisions/effects/one-window.md).

**Found by** a model, testing from outside.

**How it showed.** A healthy `JdbcReceiver` could take 150 effects a second, and got 100. After a pause of 30 s, open effects rose from 3,150 to 7,081 in 150 s. Every 15 to 25 s thousands of calls
timed out in its queue. Nothing acted twice. With `concurrency = 16` the backlog drained with no failed call. Build e92b62ad has the same cycle.

**Cause.** Only `concurrency`, 65,536 by default, bounds the calls in flight. A receiver that queues calls shows its overload only after `timeout`, and a recovering rate grows by a quarter
in each 100 ms with any success. So the whole backlog is in flight before the first failure, and the receiver spends its time on calls that nobody waits for. [Slow 429s](slow-429-is-flooded.md) have the same cause.

**Tried and failed.** Letting the rate grow only to a quarter above the rate of replies, failures included, held the test's backlog at about 4,000, where it now grows to 14,000. It still did not drain,
since any excess fills the queue in the end. And good effects between bad ones were found too slowly for `FailingBacklogTest`.

What is left is a limit on calls in flight that follows their latency. It must tell a queue from a service that is always slow, let new effects pass calls that hang, and be shared by a node's groups. It was not tried.

**Fix.** A backlog starts with 64 calls in flight, and the window narrows once latency has risen a quarter of the way to the timeout.

**Test.** `DrainTest.aBacklogDrainsIntoASmallReceiverThatQueuesItsCalls`.
