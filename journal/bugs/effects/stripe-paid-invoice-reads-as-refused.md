# Paying a paid Stripe invoice read as refused

Status: fixed.

**Found by** a model that did not write the code, testing real processes from outside. The call's `otherwise` then charged a second card.

**Cause.** "Already paid" has no code, so it fell to the rule for request errors.

**Fix.** A request error that blames no parameter is unknown for paying an invoice, and for reversing a transfer or a payout. The message is not matched, since Stripe may reword it. Two errors of the same kind are unknown too: one that shows a setup intent that has succeeded, and a 402 for a payment that the customer can still authenticate.

**Test.** `PresetOperationsTest`.
