# A refused event was never answered

Status: fixed.

**Found by** a model, testing from outside.

The delivery hung if the refusal quoted text with U+FFFD.

**Cause.** Its detail was read by the rule for keys, which threw where nobody listened.

**Fix.** It is read as any text.

**Test.** `WebhookIntakeTest`.
