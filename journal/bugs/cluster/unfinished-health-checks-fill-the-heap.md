# Unfinished health checks filled the heap

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** Two HTTP/2 connections with no token opened 73,000 requests for `/healthz`, ended none, and killed the node.

**Cause.** A health check was exempt from the memory budget while its connection had no request with a handler. An unfinished
request has none.

**Fix.** The exemption holds only while the connection holds no memory at all.

**Cost.** None.

**Test.** `ServerBudgetTest.unfinishedHealthChecksAreNotExemptFromTheBudget`.
