# A subscription whose debit had failed read as paid

Status: obsolete since [A reply is final only if it is listed for its operation](../../decisions/effects/final-only-if-listed.md).

**Found by** a model that tested from outside. The first read of the invoice got 503, and by the second it was void.

**Cause.** [The check](stripe-pending-debit-reads-as-paid.md) looked only for `open`.

**Fix.** It passes only a paid invoice, and a draft, which is what a renewal is for its first hour.

**Test.** `StripeSubscriptionTest.aDebitThatHasFailedMeanwhileIsNoSuccess`, against a mock.
