# Answered requests lacked their audit lines

Status: fixed.

An outside check by a model found it. Beside another token's stream of refused look-ups, 104 changes got 200 and 71 had a line. In 4 of 7 orderly stops, a few answered look-ups had none.

**Cause.** Audit lines shared a queue that drops lines when it is full, and that was stopped while the node still answered.

**Fix.** The line is written first, by a thread of its own, and the answer follows. A request gets 429 before it acts if that thread is far behind. See [the decision](../../decisions/load/a-request-pays-for-what-it-makes.md).

**Test.** `AuditTrailTest`, and `RouteFloodTest`, which counts the lines after it has killed the node.
