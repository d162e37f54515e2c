# A message that lacked a field of its command's bean ran with null

Status: fixed.

**Found by** a model, testing from outside.

**Cause.** Timers and messages skipped the check for beans, because a handler's own bean may hold nulls.

**Fix.** A field fails if it is absent although the class would have written it, and is neither `@Nullable` nor given an initial value. A written null still passes.

**Cost.** A timer whose bean has since gained such a field waits for a jar that fits it, as a record's does.

**Test.** The kit's `CarriedValuesTest.aBeanTakesItsOwnNullsAndNoMissingField`.
