# Why chronon is slow, and what Semel does instead

Status: in force.

## The problem

An outside reading of abokhalill/chronon, which uses the same pattern, says that it has one thread, one
file and one sync an entry, so that the sync caps throughput. That reading had not been checked.

## What was measured

These figures were taken before Semel's design was fixed, at chronon's commit c9bee14, with five
replicas in one process, one group and 2 ms syncs. They are single short runs, and we did not repeat
them while building. None of its code was used.

| Limit | Rate |
|---|---|
| One sync an entry | 410 commands/s |
| Each acknowledgement is a synced entry of its own | 196 effects/s |
| Each apply copies the whole state (one group's share of the customers) | 107 commands/s |
| Effects run one at a time, after a scan of the outbox (200,000 open) | 45 effects/s |
| With its log batched and nothing else changed | 1,300 effects/s |

So the reading is true, and is only the first of four limits. Batching the log, the obvious cure,
leaves the system 400 times short of 500,000 calls a second. An order is one command and about six
acknowledgements: the effect path is the real load. Its fence also never reaches the outside
service, so a paused primary can still repeat a call.

## What follows for Semel

| chronon's cost | Semel |
|---|---|
| A sync an entry | One log a node. One sync covers all 64 groups, and the next batch fills while it runs. |
| An entry an acknowledgement | An entry is a batch; an acknowledgement is a few bytes of it. |
| A copy of the state an apply | Backups apply nothing as they go. Every few seconds the log is folded into the store. |
| A scan, then one call at a time | Queues by destination, and tens of thousands of HTTP/2 streams in flight. |
| A fence inside the cluster | The receiver checks the view and takes the ID in one step. |
