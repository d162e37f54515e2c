# A route on a field that holds an object dropped its events

Status: fixed.

**Found by** a model, testing from outside.

They got 200 `ignored`.

**Cause.** A route with no `is` asked whether the field held text.

**Fix.** It takes anything but null or an empty string.

**Test.** `WebhookSettingsTest.aFieldWithNoValuesMayHoldAnything`.
