# A late repeat read a pending debit as paid

Status: obsolete since [A reply is final only if it is listed for its operation](../../decisions/effects/final-only-if-listed.md).

**Found by** a model that tested from outside, against a mock.

**How it showed.** A Stripe subscription was unknown while its bank debit was pending. An operator repeated it 26 hours later, the provider replayed its answer, and the call succeeded with its invoice still open.

**Cause.** [The check](stripe-pending-debit-reads-as-paid.md) took an invoice from over one `key-lifetime` ago for another call's. But that is only the least time for which a provider remembers a key.

**Fix.** For a repeat or a shared key, an open invoice of any age makes the call unknown.

**Rejected.** Counting from the effect's emission. An equal call may have acted long before that.

**Cost.** Such a call is unknown even if it billed nothing and the open invoice is an old one.

**Test.** `SharedKeyAgeTest.soDoALateRepeatAndATwinThatFollowsIt`.
