# A body over the limit emptied a balancer

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** nginx got a reset in place of 413, took each node for dead in turn, and answered 502 to everybody.

**Cause.** For a client that had asked to close, the node closed with input unread, which sends a reset.

**Fix.** After a refusal that ends a connection, the node shuts its output and drops input until the client closes, for 5 s at
most.

**Cost.** Such a connection keeps its file descriptor for up to 5 s.

**Test.** `ServerBudgetTest.aClientThatAskedToCloseCanFinishABodyOverTheLimitAndReadItsRefusal`.
