# A change to a subscription's item was judged by a later invoice

Status: obsolete since [A reply is final only if it is listed for its operation](../../decisions/effects/final-only-if-listed.md).

**Found by** a model that tested from outside, with a mock of Stripe.

**How it showed.** One command changed two items of one subscription. The first one's invoice was declined, and the second's was a credit, so it was paid. The first call succeeded.

**Cause.** An item's reply names no invoice, so [the check](items-unpaid-invoice-reads-as-paid.md) read the subscription's latest. That may be another change's, or a renewal's draft.

**Fix.** The node lists the subscription's invoices since the call may first have acted. The call is unknown if any of them is unpaid, or the list has a second page.

**Rejected.** Listing only open invoices, which would miss one that has become void.

**Cost.** A call that was paid is unknown if another invoice of that period is unpaid. For a shared key or a `repeat` the period is the subscription's whole life. A list of over 1 MiB cannot be read, which leaves the call in doubt.

**Test.** `StripeSubscriptionTest.aLaterInvoiceDoesNotHideThatOfAChangeToAnItem`, against a mock. It has not been run against Stripe.
