# Restores that ran at once failed on a bucket's 409

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** With a bucket that answers overlapping conditional writes with 409, one or two of three `restore` commands failed.

**Cause.** Every node's restore writes the same names, and the SDK does not repeat a request after a 409.

**Fix.** The SDK's retry strategy now takes a 409 for throttling, whose pauses are long enough for the other write to end, and makes five attempts.

**Test.** `StoresTest.aWriteThatOverlapsAnotherIsSentAgain`.
