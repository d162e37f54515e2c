# The manual's ID for Adyen dropped failed captures

Status: fixed.

**Found by** a model, testing from outside.

`CAPTURE_FAILED` after `CAPTURE` got 200 `repeated`.

**Cause.** The example had only the `pspReference`, which names a request.

**Fix.** It adds `eventCode` and `success`. It leaves out `eventDate`, so that a repeat with another date does not run twice.

**Test.** `WebhookSettingsTest.theManualsIdForAdyenTellsAFailedCaptureFromItsCapture`.
