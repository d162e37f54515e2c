# Eight sound restarts make a message unknown

Status: open.

**Found by.** A model that tested from outside.

**How it showed.** On one node, a call stayed open through eight clean restarts. The message that its outcome handler then sent became unknown, and waited for an operator. Its target's group had heard from the sender's before the restarts, and not between them. Nothing is lost or runs twice.

**Cause.** [The fix for disks of different moments](snapshots-of-different-moments.md) lists a sender's last eight restarts. If the one after the target's last batch has left the list, the target cannot tell whether it lost entries, and doubts what is older than the list.

**Options, none built.** Trusting a forgotten restart could run a message twice. A longer list only moves the limit, and makes each batch larger. A group could instead tell its contacts of each restart, and keep the restart in its list until all have answered.

**Test.** `MessagesTest.aMessageThatStaysOpenThroughEightSoundRestartsRuns`, which is expected to fail.
