# Two clashes with one key read as successes

Status: fixed.

**Found by** a model that did not write the code, testing real processes from outside. Two equal bookings overlapped, got only `duplicate`, and both succeeded.

**Cause.** [The fix for one clash](chosen-key-turns-a-clash-into-success.md) took any other holder of the key for the one that had acted.

**Fix.** Until a holder has [reported an answer](../../decisions/effects/doubt-belongs-to-the-action.md), the call is retried for four timeouts, and then unknown. A key that was claimed below level 8 has no reports, and is judged as that level did.

**Test.** `SharedKeyTest.aDuplicateBesideAnOverlappingCallIsASuccessOnlyIfThatOneIs`.
