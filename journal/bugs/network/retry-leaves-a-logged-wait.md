# A fail-over brought back a wait that an operator had ended

Status: fixed.

**Found by.** A model, reading the code.

**How it showed.** In a test, `semel effects retry` ended a `Retry-After` of a minute. The primary changed before the call, and the new one
waited out the minute.

**Cause.** The retry ended the timer, and left the due time in the effect's row.

**Fix.** The retry also changes the row.

**Cost.** One change of a row for each such retry.

**Test.** `EffectFateTest.aWaitThatAnOperatorHasEndedDoesNotComeBackWithANewPrimary`.
