# Slow providers kept the connections that a sound one needed

Status: fixed.

**Found by** an outside check by a model, of [the share of connections](slow-providers-use-up-the-descriptors.md), which caused it.

**How it showed.** On a node with 4,096 descriptors, four providers slowed to 10 s, one after another. A fifth, which took 0.2 s, got 3 to 7 connections. It took 15 of its 100 calls a second, and fell 1,280 calls behind.

**Cause.** The share limited only what a pool takes. A pool with a backlog never goes idle, so it kept what it had taken while more was free.

**Fix.** An HTTP/1.1 pool that holds more than is still free closes a connection once that has its answer. The same run is at most 5 calls behind. No open call is cut, so a latecomer can still be short until the slow calls' first answers or timeouts. HTTP/2 pools give nothing back, since they need few connections.

**Test.** `ConnectionShareTest.poolsThatCameFirstAndStayBusyLeaveALaterOneItsPart`.
