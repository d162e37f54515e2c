# Reads of invoices exceeded the declared rate

Status: obsolete since [A reply is final only if it is listed for its operation](../../decisions/effects/final-only-if-listed.md).

**Found by** a model that tested from outside, with a mock of Stripe. With `calls-per-second = 20`, a run of subscriptions made 40 requests a second.

**Cause.** The sender [reads the invoice](stripe-pending-debit-reads-as-paid.md) by itself, and the rate counted only the outbox's calls.

**Fix.** The sender reports the read, and it counts as the second call to a reserving receiver does: it goes at once, and later calls wait for it.

**Test.** `StripeSubscriptionTest.theReadOfAnInvoiceIsCounted` and `FencedOutboxTest.aSendersFurtherRequestsCountTowardsTheRate`.
