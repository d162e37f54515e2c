# A burst of large answers deposes its primary

Status: fixed.

Fixed.

**Found by** a model, after [the same fault with compressed answers](compressed-answers-stall-the-loop.md).

**How it showed.** An at-most-once provider held 5,000 calls over HTTP/1.1. While a query hung for a second, it answered each with 800 KB.
Another node took the group over, and all but two calls were left in doubt. With 200 KB each, all were handled.

**Cause.** Netty reads up to a megabyte from every ready socket before it runs anything else, so one turn read and spooled gigabytes.

**Fix.** Once a turn has read 8 MiB from an origin, each further socket gets one read of 16 KiB. That costs an addition and three comparisons for each read.
No socket is paused, since an idle connection whose close went unseen would leave its next call in doubt.

The same run then kept its primary and handled all 5,000, in 37 s on four busy cores, with a `timeout` of 120 s.

**Timeouts.** At first a call timed out while its answer only waited to be read. An HTTP/1.1 call now outlasts its `timeout` for as long as the limit keeps cutting its reads short.

**Limits.** Netty still reads a socket to its end at once if the server has closed it.

**Test.** `ResponseBurstTest`.
