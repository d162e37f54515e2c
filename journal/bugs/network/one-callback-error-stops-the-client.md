# One `Error` in a callback stopped the client

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** After a callback had thrown an `AssertionError`, later calls never ended.

**Cause.** Only a `RuntimeException` was caught, so the error ended the router's tick before it had scheduled the next.

**Fix.** Whatever a callback throws is caught and logged.

**Cost.** None.

**Test.** `SemelClientTest.anErrorInOneCallbackLeavesOtherCallsTheirDeadlines`.
