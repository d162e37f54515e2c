# PayPal orders for a card form or a bank's page waited for an operator

Status: fixed.

**Found by** a model, comparing the preset with PayPal's specification.

**How it showed.** An order that only says how to verify the card that its payer will enter is `CREATED`, and one for iDEAL is `PAYER_ACTION_REQUIRED`. Neither has moved money, and both became unknown. So did errors that a payer can cause and that the last release refused, such as a missing postal code, or a Stripe transfer to an account that may not take one yet.

**Cause.** [The lists](../../decisions/effects/final-only-if-listed.md) lacked them.

**Fix.** Those orders are offers: a card's only if it names no number, token or stored credential, and a bank's for the eight sources whose requests hold nothing that could pay. Nine of PayPal's issues and two of Stripe's codes are final. Issues that only a wrong integration causes stay unknown.

**Test.** Rows of `preset-replies.txt`.
