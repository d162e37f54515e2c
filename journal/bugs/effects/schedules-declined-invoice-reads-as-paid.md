# An upgrade through a Stripe schedule succeeded with its invoice unpaid

Status: obsolete since [A reply is final only if it is listed for its operation](../../decisions/effects/final-only-if-listed.md).

**Found by** a model that tested from outside.

A POST to `/subscription_schedules/ID` with `proration_behavior=always_invoice` succeeded, though its invoice stayed open.

**Cause.** The reply is the schedule, which is `active` and names no invoice. [The fix for items](items-unpaid-invoice-reads-as-paid.md) did not cover it.

**Fix.** A schedule that has a subscription is judged as an item is, by that subscription's recent invoices. A schedule's `subscription` may be expanded, so its `id` is read too.

**Cost.** One more request for such a call, which the API key must be allowed to make.

**Test.** `StripeSubscriptionTest.aChangeToAnItemOrAScheduleIsJudgedByItsSubscriptionsInvoice`, against a mock. Generated clients of Stripe's API list that parameter. That a schedule stays `active` after a decline has not been checked against Stripe.
