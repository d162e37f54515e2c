# A call that was cancelled before it was emitted acted after a fail-over

Status: fixed.

**Found by** a model that did not write the code, testing real processes from outside. When a primary was killed, 3 of 430 cancelled charges were made.

**Cause.** A new effect got its mark though it was overdue already, and the next primary takes any mark for a call.

**Fix.** An overdue effect gets no mark. A cancellation also lifts an unused mark in its own entry, so the two commit together.

**Test.** `CancellingTest.theNextPrimaryFindsNoMarkOfACallThatWasNeverWanted`.
