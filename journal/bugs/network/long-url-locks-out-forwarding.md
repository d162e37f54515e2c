# One long URL stopped a node's forwarding

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** A query within the HTTP/1.1 limit got 503 at any node but the primary, and then so did every other client's
commands there.

**Cause.** HTTP/2 allowed 32 KiB for the path and the headers together, and reset the stream beyond that. The resets retired
connections, [which locked the forwarder out](short-deadlines-lock-out-the-client.md).

**Fix.** Both protocols allow 32 KiB for each, and a longer head gets 413.

**Cost.** An unfinished HTTP/2 head may hold 72 KiB, where it held 40.

**Test.** `Http2WireTest.bothProtocolsTakeTheSameHeadsAndAnswerALongerOne`.
