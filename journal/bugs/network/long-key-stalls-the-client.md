# One long key failed other users' calls

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** Five commands with keys of 35,000 characters were resent until their deadlines, and 1,264 of 1,500 other
commands failed.

**Cause.** The client sent any URL. The node reset the stream or ended the connection, which the client took for a dead node.

**Fix.** The client fails such a call at once with `too-large`, as not applied.

**Cost.** None.

**Test.** `SemelClientTest.aUrlOverTheLimitIsRefusedUnsent`.
