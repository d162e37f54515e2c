# A change to a subscription's item succeeded with its invoice unpaid

Status: obsolete since [A reply is final only if it is listed for its operation](../../decisions/effects/final-only-if-listed.md).

**Found by** a model that tested from outside, by reading.

**How it showed.** A POST to Stripe's `/subscription_items` can bill at once, as with `proration_behavior=always_invoice`. Its reply is the item, whether the payment succeeded, is pending or was declined. The call always succeeded.

**Cause.** [The check of the invoice](stripe-pending-debit-reads-as-paid.md) covered only calls whose reply is a subscription.

**Fix.** The node lists the recent invoices of the item's subscription, and judges each in the same way. Reading only the latest [was not enough](item-is-judged-by-a-later-invoice.md).

**Rejected.** Checking only calls that say `always_invoice`. A change of the billing interval bills at once too.

**Cost.** One more request for each such call. The API key must be allowed to read invoices.

**Test.** `StripeSubscriptionTest.aChangeToAnItemOrAScheduleIsJudgedByItsSubscriptionsInvoice`, against a mock. It has not been run against Stripe.
