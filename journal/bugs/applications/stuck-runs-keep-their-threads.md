# Eight stuck runs close a handler on their node

Status: open.

**Found by** the project itself, as a limit in its manual.

**How it showed.** A node that has left eight runs of one handler behind fails that handler on every key, until one ends, a bar is lifted or the node
restarts. So does one on which it hung eight times in a minute, for that minute.

**Cause.** Java cannot end a thread from outside. Each such run keeps a thread and perhaps a core, and held its loop for over a second.

**Fix.** Only in part: [other nodes and later processes no longer count those runs](stuck-handler-halts-nodes.md), and more regular expressions
can be stopped.

**Cost.** None.

**Tried and failed.** A node cannot tell the ninth bad key from a good one without running it. With no bound, runs that compute would take every core
from all the node's groups. Only a process for each application, which can be killed, would end them.

Three more designs were weighed when [the loop's thread became replaceable](../../decisions/applications/replacing-a-stuck-thread.md), and none was built.

| Design | Why not |
|---|---|
| Count only runs that compute, and pin those to one core | Each thread's frames also keep its primary's rows and effects after the view has ended. Many would exhaust the heap, and so halt the node. A lower priority would [hold up safepoints](../load/writer-holds-up-a-safepoint.md). |
| Hand the node's groups over | Bad keys are spread evenly, so all nodes reach eight at about the same time. |
| Hand over and restart | Clients' input would restart nodes, and one with no supervisor would stay down. |

**Two runs that look alike.** A node holds as many stuck runs as it can afford, and a command comes for a new key. In one run the handler will return, and in the other it will stick. Nothing differs until it has begun, and then it cannot be ended. Refusing both is this bug. Running both lets clients' input use up the node. A higher bound only moves that point.

**Test.** `BarsTest.anyNumberOfStuckRunsLeavesOtherKeysServed`, which is expected to fail.
