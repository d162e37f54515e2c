# Behind a gateway that strips the replay header, a pending debit read as paid

Status: obsolete since [A reply is final only if it is listed for its operation](../../decisions/effects/final-only-if-listed.md).

**Found by** a model, as a lead, and then shown in a test.

**How it showed.** A subscription's first reply was lost, and its retry was answered hours later, without `idempotent-replayed`. The invoice was still open, and the call succeeded.

**Cause.** [The check of the invoice](stripe-pending-debit-reads-as-paid.md) took a reply without that header for a first answer, and so an invoice that was over an hour old for another call's.

**Fix.** Each call carries the time from which its key may have acted, which is that of its mark. The header counts only to look further back, for a first attempt that a restore has lost.

**Test.** `StripeSubscriptionTest.soMayItBeARetrysWhoseMarkAGatewayHasStripped` and `SharedKeyAgeTest.everyCallSaysFromWhenItsKeyMayHaveActed`.
