# An earlier invoice made a change to a subscription unknown

Status: obsolete since [A reply is final only if it is listed for its operation](../../decisions/effects/final-only-if-listed.md).

**Found by** a model that tested from outside. The change billed nothing, and the open invoice was a renewal of six hours before.

**Cause.** [The check](stripe-pending-debit-reads-as-paid.md) took any invoice of the last 25 hours for the call's own.

**Fix.** It looks that far back only if Stripe marks the reply as a replay. Otherwise it looks back for the timeout, and an hour for clock error. A renewal within that time still counts.

**Rejected.** The time of the effect's mark is too late if an equal call, or a history that a restore dropped, has acted first.

**Test.** `StripeSubscriptionTest.anInvoiceOfThisMorningIsNotAFirstAttempts`, against a mock.
