# Lifted bars with long keys kept new bars from spreading

Status: obsolete since [Replacing a stuck loop's thread](../../decisions/applications/replacing-a-stuck-thread.md).

**Found by** a model, reading the code.

**How it showed.** In a test with 100 lifted bars on the longest keys, a node's exchange of bars got 413. A node takes that for a peer that is down, so
a bad key could have stuck on each node in turn.

**Cause.** A node sent all its bars in one request, and a request's body has at most 256 KiB.

**Fix.** It sends sixteen bars in each request. Lists merge in any order, so the pieces need no protocol, and earlier releases take them.

**Cost.** Up to seven requests for the lifted bars in place of one, each answered with the whole list.

**Test.** `BarClientTest.aBarSpreadsBesideLiftedOnesThatWouldOverfillARequest`.
