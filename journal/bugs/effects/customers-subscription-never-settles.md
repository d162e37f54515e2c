# A subscription that was made under its customer never settled

Status: obsolete since [A reply is final only if it is listed for its operation](../../decisions/effects/final-only-if-listed.md).

**Found by** a model that tested from outside, with a mock of Stripe. `POST /customers/{id}/subscriptions` acted and was paid, but stayed in doubt until its key was too old.

**Cause.** [The check of the invoice](stripe-pending-debit-reads-as-paid.md) took all before `/subscriptions` for the API's root, so its read got 404.

**Fix.** The root ends before the customer.

**Test.** `StripeSubscriptionTest.theInvoiceOfACustomersSubscriptionIsFound`.
