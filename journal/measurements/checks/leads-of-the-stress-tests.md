# Leads from the tests of backlogs and large inputs

Status: latest.

A model tried each lead once, on real nodes that shared four busy cores. Heaps were 1 GB unless the table says otherwise.

| Lead | Tried | Result |
|---|---|---|
| Unread listings of stuck messages had ended a primary | 1,500 of them, after 1,152 messages of 250 KB | No node halted. All were answered, and 20 MB of heap was live. |
| The same for timers | 1,500, each of 1.2 MB | No node halted, and a command got 200. After 25 s, 160 were answered and 29 MB was live. A listing just after the callers had hung up got 503 in 8.7 s, which was not traced. |
| A node grew by 1.7 MB at each deployment | 41 deployments on one node, with an archive | No leak of jars. The live heap went from 14.39 to 14.55 MB. |
| Receipts pile up behind slow outcome handlers | 38,400 replies of 64 KB, handlers of 1 ms, and one kill | No node halted while a third of them drained. Samples showed at most 316 receipts, and 59 MB of live heap. |
| An endless loop of messages | Each sends two more, for about 40 s | No node halted at 513,000 open messages, and other commands got 200 within 1.5 s. 532 messages were refused, whose reason was not read. |
| Jars are read whole for the archive | A jar of 250 MiB, with a heap of 512 MB | [The node halted](../../bugs/applications/large-jar-exhausts-a-small-heap.md). |

## Not tried

- Timers on a disk with too little room, and a worker's largest answers to single repeats.
- Five nodes, a bucket, an archive that is slow but not down, and a group that is down alone.
