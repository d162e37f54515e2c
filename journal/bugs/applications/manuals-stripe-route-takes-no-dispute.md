# The manual's route for Stripe took no dispute

Status: fixed.

**Found by** a model, testing from outside.

Each got 503.

**Cause.** It read the payment's metadata, which a dispute lacks.

**Fix.** The example takes `charge.refunded`.

**Test.** `WebhookSettingsTest.theManualsRouteForStripeFindsItsOrder`.
