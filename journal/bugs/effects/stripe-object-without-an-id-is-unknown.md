# A Stripe object with no ID was unknown

Status: fixed.

**Found by** a model that tested from outside.

Every meter event, account link and customer session waited for an operator, though the manual says that an object with no `status` is done.

**Cause.** To tell Stripe's reply from a gateway's, the preset wanted an `id` beside `object`. These objects have none.

**Fix.** Stripe's own header, `stripe-version`, will do in its place. The rules for a `status` still come first.

**Test.** The rows for a meter event and a cash balance in `preset-replies.txt`. The second had been listed as unknown. The meter event was checked against a stored copy of [Stripe's reference](https://docs.stripe.com/api/billing/meter-event/create).
