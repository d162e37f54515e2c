# A Stripe subscription with a pending bank debit reads as paid

Status: obsolete since [A reply is final only if it is listed for its operation](../../decisions/effects/final-only-if-listed.md).

**Found by.** A model, reading the fix of [a declined change](stripe-declined-upgrade-reads-as-paid.md). It has been shown in a test, and not on real processes.

**How it showed.** A call creates a subscription without `expand[]=latest_invoice`. Its invoice is still open, but the reply counts as done, so the call's `then` would run before the money has moved.

**Cause.** The subscription is `active` either way, and the reply has only the invoice's ID. So it looks like the reply for a paid card.

**Fix.** After such a reply the node reads the invoice. The call is unknown if that is open, is collected automatically, and is young enough to be this call's. If it cannot be read, the call is in doubt, and is repeated under its key.

**Rejected.** Adding `expand[]` would turn an ID that handlers read into an object. Stripe also refuses a key that returns with other parameters, as it would across the upgrade.

**Cost.** One more request for each such call. The API key must be allowed to read invoices.

**Test.** `StripeSubscriptionTest`, against a mock. It has not been run against Stripe.
