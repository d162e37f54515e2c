# A payment that Adyen goes on trying was refused

Status: fixed.

**Found by** an outside check by a model, with a mock on real nodes.

**How it showed.** `Refused` with `retry.rescueScheduled` was a refusal, so `otherwise` charged a second card. Adyen's Auto Rescue then charged the first.

**Cause.** The preset judged a payment by `resultCode` alone. The specification calls `Refused` final, and only a guide says otherwise.

**Fix.** A refusal is final only if the reply says that no rescue is scheduled, or if neither it nor the request names one. A refusal of a redirect's or a QR code's details is unknown too, unless the reply shows a card. See [the decision](../../decisions/effects/final-means-nothing-more.md).

**Test.** `PresetOperationsTest`, with the rows under "a refusal after which the payment may still be made".
