# A node that lacked a new route dropped its events

Status: fixed.

**Found by** a model, reading the manual's warnings for losses that the known issues omit.

**How it showed.** A route is added, and the nodes restart one at a time. An event that reaches a node which has not yet restarted gets 200 and `ignored`, so its provider never sends it again, while the same event at another node runs.

**Cause.** A node took its own cluster file for the cluster's.

**Fix.** Before it ignores an event, a node asks every other for its filters, in a round that begins after the event came. It answers 200 only if most living nodes have answered, and no filter that it knows of takes the event. Routed events ask nobody. An unknown webhook's name gets 503 in place of 404 if another node is known to have it.

| Option | Verdict |
|---|---|
| Compare a digest of the routes | Every ignored event would get 503 during any change of routes. Providers turn off an endpoint that keeps failing. Filters defer only the events concerned. |
| Put that digest in heartbeats | A new form of frame, and up to a heartbeat late. |
| Require an answer from every node | One node that is down would fail every ignored event until it is replaced. |
| Trust only the nodes that are heard | A node that is cut off hears no objection. Hence the majority. |
| Log the routes with a deployment | Exact, but routes would then no longer change by a restart, as the manual says they do. |

**Attacks.**
- *The only node with the route goes down.* Its last answer stands until it returns, or is dead or removed. Nodes also ask every 2 s with no event, to have such an answer.
- *A peer of level 11.* It answers 404, and may have any route, so unrouted events get 503 until the upgrade ends. That peer itself still drops what it has no route for, so routes must not change in that roll.
- *A flood of ignored events.* They share rounds, which are at least 10 ms apart. With 50 ms, a provider that sends one event at a time waited 54 ms for each.
- *A peer's filter reads a field that is not valid Unicode.* That threw, which would have halted the node. It now counts as a match.

**Cost.** An ignored event waits for up to two rounds: about 10 ms, or 1 s [when a peer begins to hang](hanging-peer-starves-routed-events.md).

**A second fix.** An event was still ignored while all nodes with its route were a minority that this node had never heard with it. A node that is down looks just like one that has restarted with a new route behind a cut, and only 503 is right in both. So the verdict above was reversed: every living node must answer.
While a node is silent, events that no route takes get 503, until it returns, is removed, or [has been silent for `heal-after`](lost-node-defers-unrouted-events-for-good.md). Routed events ask nobody, but a provider that delivers in order holds them behind the deferred one. Subscribing only to routed events avoids that.

**What remains.** An event is ignored if it comes before any living node has its route.

**Test.** `PeerRoutesTest`, and `WebhookRollTest` on three processes. The simulator has no webhooks' port.
