# `close()` left calls open for ever

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** A `Call.at` call that waited to connect again never ended after the client was closed.

**Cause.** The HTTP client did nothing on `close` once its loop was shutting down, and the shutdown cancelled the timer that the
call waited for.

**Fix.** It closes for as long as its loop takes tasks.

**Cost.** None.

**Test.** `SemelClientTest.closingEndsACallThatWaitsToConnectAgain`.
