# One lost node made unrouted events get 503 for good

Status: fixed.

**Found by** a model, [trying the deferred events](../../measurements/checks/trying-held-retries-answers-and-events.md).

**How it showed.** Three nodes had the same routes, and one was killed. Six times `heal-after` later, an event that no route takes still got 503, and `semel nodes remove` was refused. Providers turn off an endpoint that keeps failing. `c083cef6f` answered 200.

**Cause.** [Every living node had to answer](unrouted-event-is-lost-in-a-roll.md), until it was dead. But a node is dead only if others can take its replicas, so never among three nodes, or among five with groups of five.

**Fix.** A node is no longer awaited once it has been silent for `heal-after` while most nodes answered. The routes that it was known to have still count.

**Cost.** As with a dead node: an event is ignored if its only route is on a node that restarted with it behind a cut, and has been unheard for that long. That run looks like one in which the node is down. With `heal-after = "forever"`, such events are deferred until the node returns.

**Tests.** `PeerRoutesTest.aNodeThatIsSilentForHealAfterKeepsOnlyTheEventsOfItsKnownRoutes` and `silenceCountsOnlyWhileMostNodesAnswer`.
