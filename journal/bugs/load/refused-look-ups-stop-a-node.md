# Refused look-ups stopped a node

Status: fixed.

An outside check by a model found it. A token that may only read the status asked for a key of 16,000 accented letters. Each request got 403, and the node ran out of memory after about 2,000 with a heap of 1 GB, or 9,025 with the default heap.

**Cause.** A request of 32 KiB gave an audit line of 290 KB, and the log's queue held 8,192 lines whatever their size. The set of feeds that had been logged in a minute had no bound either.

**Fix.** A request is answered only once its line is written, and what waits for that is counted in bytes. A refusal's text is cut at 2,048 characters. See [the decision](../../decisions/load/a-request-pays-for-what-it-makes.md).

**Test.** `AuditTrailTest.refusalsAreCutShortAndSummedUp` and `RouteFloodTest`.
