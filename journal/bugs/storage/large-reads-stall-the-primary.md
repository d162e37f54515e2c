# A flood of reads of one large record stalled its primary

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** Under many queries of one large record, the node answered nothing for seconds, and its group changed its primary.

**Cause.** The balancer handed the busy group over, and the primary first ran every queued request in one task. There were two like faults.
While the record was being fetched, the queue of requests drained into the list of its waiters. When it came, all of them ran in one task, outside
the turn's slice. One run could also load any number of large rows on the loop itself.

**Fix.** Before a hand-over, queued requests get 50 ms, and the rest are sent to the next primary. Outcomes all still run.
Work whose row has come is queued, and runs in the requests' slice of 5 ms, before new requests. The loop loads at most 2 MiB between two ticks, and
reader threads load the rest.

**Cost.** A flood still makes the balancer move the group, by planned hand-overs.
A fetched row's handler runs at the end of the turn, not at once.

**Test.** `LargeRowsTest`: `aHandOverDoesNotWaitForAllQueuedReads` and `requestsThatWaitedForOneRowDoNotAllRunInOneTurn`.
