# One window of entries for a node, and none for each group

Status: in force.

## The problem

At the peak, two nodes that returned together cost a wait of 5.3 s and refused 0.1% of the run's orders. One alone cost 330 to 650 ms. The nodes that had stayed up stalled within a second of each return, for 300 to 700 ms, long before the other led anything.

A thread that sampled any loop which kept a task waiting found the replication loops in `Unsafe.setMemory`, under the allocation of a direct buffer for the returning node's link. That was 24 of 72 samples over 16 s, and nearly all of those in the stall.
Each group may have 2 MB on its way to a backup. A node that has just booted reads slowly, so 16 to 21 groups queued 32 to 42 MB for it, in memory that the process had never touched. Every commit of the node waited for those page faults.
A paused node's link fills in the same way, at the very moment of the fail-over.

## The options

| | |
|---|---|
| A window that starts small and grows with acknowledgements | Not built. While the reader is the limit, the windows still grow until all are queued. |
| Buffers that are touched at the start | Not built. They would take 48 MB for each peer, to hold copies of what the log holds. |
| Catch-up on a connection and a thread of its own | Not built. It would have moved the faults, and a group's entries could overtake each other. |
| **A group sends entries only while less than one window waits for that node** | Kept. Rounds and acknowledgements are not held back. The kernel's buffers keep a long link full. |

In `BadLinkScriptsTest`, 16 groups now queue under three windows for a slow node. In [a later run at the peak](a-quicker-take-over.md), which had other changes too, the replication loops were found late 3 times in the 10 s after two returns, and nothing was refused.

The first return also threw away about 20 optimised methods at each other node, among them the dispatch of messages, which had never seen a refused prepare. So the rehearsal now restarts the node that it has killed.

## Wrong guesses

- That sending the missed log through one thread was too much work. That loop was seldom late once the buffers existed.
- That the stall came from TLS handshakes, or from frames that a full queue had dropped. No frame was dropped.
