# A resolved call holds equal ones back until it has closed

Status: open.

**Found by** a model that tested from outside.

**How it shows.** One `resolve` named 18 calls, in sets of three equal ones whose chosen key the provider ignores, in the order in which they were tried. Two were refused with "resolve it first". A second command settled them. A holder whose outcome handler fails holds the others back in the same way, until it closes.

**Cause.** An effect [waits for its key's first holder](repeat-overtakes-an-equal-call.md) to close, though one that has an outcome can act no more. The test shows that for a failing handler. That the command's refusals have the same cause is inferred.

**Why it is open.** Withdrawals ask the same question about a holder, and a refused holder reports to its key only as it closes. Counting it as closed earlier would make cancelled equal calls unknown instead of withdrawn. The two need separate questions.

**Test.** `SharedUnkeyedCallTest.aHolderThatOnlyAwaitsItsHandlerHoldsNoEqualCallBack`, expected to fail.
