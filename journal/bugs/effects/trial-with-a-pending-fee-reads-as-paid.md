# A trial with a pending set-up fee read as paid

Status: obsolete since [A reply is final only if it is listed for its operation](../../decisions/effects/final-only-if-listed.md).

**Found by** a model that tested from outside, with a mock of Stripe. A subscription with a trial and a fee succeeded while the fee's bank debit was pending.

**Cause.** The preset takes `active` and `trialing` for done, and [the invoice was read](stripe-pending-debit-reads-as-paid.md) only for `active`.

**Fix.** It is read for both. A subscription has no other status that a POST counts as done.

**Test.** `StripeSubscriptionTest.aTrialsPendingFeeIsUnknown`.
