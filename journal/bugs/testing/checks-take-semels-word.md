# Two checks took Semel's word for an excuse

Status: fixed.

**Found by** a model that read the checks.

**Cause.** `ExactlyOnce` excused any effect with a failed outcome, and the discard of any that Semel listed as cancelled. It also excused a repeat after two wrong clocks of five. `TrueWithdrawals` let any effect with a deadline be withdrawn.

**Fix.** An excuse needs a rejection in the service's records, a handler's committed cancellation, or a deadline that most clocks have shown. A repeat needs half of the clocks to be wrong.

**Test.** `TrueWithdrawalsTest.aDiscardExcusesOnlyAnEffectThatAHandlerHasCancelled`.
