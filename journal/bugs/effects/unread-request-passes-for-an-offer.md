# A payment whose request was misread counted as moving no money

Status: fixed.

**Found by** a model, sending odd requests through real nodes to a mock.

**How it showed.** A PayPal order names a card, and its JSON starts with a byte-order mark. Its answer is lost, and the retry gets `DUPLICATE_INVOICE_ID`. The outcome was `refused`, though the card may have been charged. Likewise a Stripe payment intent with `& confirm=true` or `[confirm]=true` `succeeded` while it was `processing`. Whether the providers take such requests was not tried.

**Cause.** Any one line that did not start with `{` was read as a form. It then had no `payment_source` or `confirm`, and [a test for an absent parameter](../../decisions/effects/final-only-if-listed.md) passed.

**Fix.** A form is read only if each name is a word, perhaps with brackets after it. Any other request passes no test, and so counts as one that moves money. Skipping the mark was rejected, since it would mend one spelling of many.

**A path can be misread too.** Behind a proxy whose `url` ends in `/accounts`, a POST to `/charges` looked like a change of the account `charges`, and succeeded while it was pending. Stripe's rules for money now come before both the success and the refusal of a change.

**Test.** Five rows of `preset-replies.txt`.
