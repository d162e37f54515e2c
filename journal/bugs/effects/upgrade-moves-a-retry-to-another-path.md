# An upgrade moved a retry to another path

Status: fixed.

**Found by** a model that did not write the code, testing real processes from outside. Release 1.0.0 sent a charge to `/charges`, and the upgraded node retried it at `/charges/`.

**Cause.** A mark with no address was bound to the present address with its last slash, which that release never sent.

**Fix.** It is bound without the slash.

**Test.** `TrueOutcomeTest.anEffectInDoubtKeepsItsPathWhenTheUrlGainsALastSlash`.
