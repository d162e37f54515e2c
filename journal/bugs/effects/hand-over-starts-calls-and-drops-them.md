# A hand-over started unkeyed calls while it waited for others

Status: fixed.

**Found by** a model that tried to break [a fix](planned-stop-drops-unkeyed-calls.md), which was too narrow. At SIGTERM, 7 of 54 Stripe `DELETE` calls became unknown.

**Cause.** A keyed destination was held only while it had such a call in flight itself. While the wait went on for another destination, it started more.

**Fix.** For the whole wait no unrepeatable call starts, at any destination. Calls whose keys are honoured go on.

**Test.** `UnkeyedOperationTest.itAloneIsHeldBackWhileAHandOverWaitsForAnotherDestination`.
