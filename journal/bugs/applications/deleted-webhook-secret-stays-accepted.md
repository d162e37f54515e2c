# A webhook's deleted secret stayed accepted

Status: fixed.

**Found by** a model, reading the code.

Deleting one file of a list left all the old secrets in use.

**Cause.** One failure ended the whole reload.

**Fix.** Those that can be read take over. The old ones stay only if none can.

**Test.** `WebhookSettingsTest.aSecretWhoseFileIsGoneIsNoLongerBelieved`.
