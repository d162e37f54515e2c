# Eight stuck runs close a handler on their node

Open.

**Found by** the project itself, as a limit in its manual.

**How it showed.** A node that has left eight runs of one handler behind fails that handler on every key, until one ends, a bar is lifted or the node
restarts. So does one on which it hung eight times in a minute, for that minute.

**Cause.** Java cannot end a thread from outside. Each such run keeps a thread and perhaps a core, and held its loop for over a second.

**Fix.** Only in part: [other nodes and later processes no longer count those runs](bug-stuck-handler-halts-nodes.md), and more regular expressions
can be stopped.

**Cost.** None.

**Tried and failed.** A node cannot tell the ninth bad key from a good one without running it. With no bound, runs that compute would take every core
from all the node's groups. Only a process for each application, which can be killed, would end them.

**Test.** `BarsTest.anyNumberOfStuckRunsLeavesOtherKeysServed`, which is expected to fail.
