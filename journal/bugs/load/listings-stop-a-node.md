# A burst of listings stopped a node

Status: fixed.

An outside check by a model found it. 6,000 listings with an `after` of 10,000 characters ended a node with 64 groups, and 24,000 short ones ended a node with 256.

**Cause.** A listing made a part for every group at once, each with its own escaped copy of the cursor. The server counted only the caller's request.

**Fix.** `Parts` reads 16 groups at a time, and the request pays for those and for every answer. A release pays for all of its groups first. Requests for the cluster's status share one document. See [the decision](../../decisions/load/a-request-pays-for-what-it-makes.md).

**Test.** `RouteFloodTest`, and `ListingsTest.thoseThatHaveWaitedTooLongAreRefused`.
