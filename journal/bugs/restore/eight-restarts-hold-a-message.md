# Eight sound restarts make a message unknown

Status: fixed.

**Found by.** A model that tested from outside.

**How it showed.** On one node, a call stayed open through eight clean restarts. The message that its outcome handler then sent became unknown, and waited for an operator. Its target's group had heard from the sender's before the restarts, and not between them. Nothing is lost or runs twice.

**Cause.** [The fix for disks of different moments](snapshots-of-different-moments.md) lists a sender's last eight restarts. If the one after the target's last batch has left the list, the target cannot tell whether it lost entries, and doubts what is older than the list.

**Fix.** A group stores 1,000 restarts, about 10 bytes each. A primary sends a target all of them until that target has replied, and then only eight. The longer list is a notice of its own, which earlier releases ignore. A whole list ends with the log's first epoch, so that its length says nothing. If a target misses a thousand restarts in a row, it still doubts what is older, which is [an open bug](thousand-restarts-hold-a-message.md).

**What was considered.** Trusting a forgotten restart could run a message twice. Telling all contacts of each restart needs repeats, acknowledgements and a list of contacts, and still needs a long list while a target is down. A list with no bound would grow in every checkpoint of a node that crashes in a loop.

**Test.** `RestartedMessagesTest.aMessageThatStaysOpenThroughSoundRestartsRuns`.
