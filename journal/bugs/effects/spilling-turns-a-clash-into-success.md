# An effect that was set aside on disk took another's `duplicate` for its success

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** Its only attempt had been turned away. After a spill, the reply `duplicate` made it succeed, though nothing was
booked.

**Cause.** The stored mark did not say which kind of doubt it stood for.

**Fix.** The mark holds that, [as for a restart](restart-turns-a-clash-into-success.md), whose page gives the cost.

**Test.** `EffectFateTest`, beside `aClashAfterAttemptsThatWereAllTurnedAwayIsNoSuccess`.
