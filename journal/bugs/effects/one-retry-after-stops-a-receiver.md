# One Retry-After on a report stopped all effects to a receiver

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** A gateway answered one `closed` report with 429 and `Retry-After: 3600`. New effects then waited "their turn", and no command of an operator moved them.

**Cause.** The [fix that made control calls wait](control-calls-ignore-retry-after.md) kept one due time for all of them, so the lease was not renewed either.

**Fix.** `fence`, `taken` and `closed` each have their own wait. An effect that waits for one of the first two says so, and `effects retry` or `destinations resume` ends the waits.

**Cost.** A receiver in maintenance gets one call of each kind before a primary falls silent.

**Test.** `EffectFateTest.aWaitThatAReportGotHoldsBackOnlyReports` and `anOperatorSeesAndEndsTheWaitThatAFenceGot`.
