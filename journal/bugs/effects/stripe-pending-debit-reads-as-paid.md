# A Stripe subscription with a pending bank debit reads as paid

Status: open.

**Found by.** A model, reading the fix of [a declined change](stripe-declined-upgrade-reads-as-paid.md). It has been shown in a test, and not on real processes.

**How it showed.** A call creates a subscription without `expand[]=latest_invoice`. Its invoice is still open, but the reply counts as done, so the call's `then` would run before the money has moved.

**Cause.** The subscription is `active` either way, and the reply has only the invoice's ID. So it looks like the reply for a paid card.

**Why it is open.** No rule on the reply can help: calling all such replies unknown would send every paid subscription to an operator. The preset would have to add the parameter, and presets cannot change a call's parameters. Stripe also refuses a key that returns with other parameters, so an effect that was first sent before such a change must go on without it. That has not been tried.

**Test.** `StripeSubscriptionTest.aPendingDebitIsUnknownByDefault` is expected to fail. The same call passes if it expands the invoice.
