# A fill changed text that was not UTF-8

Status: fixed.

**Found by** a model, testing from outside.

A name in ISO 8859-1 was paid and stored with U+FFFD in it.

**Cause.** Only fields that are used as text were checked.

**Fix.** Every field is. U+FFFD counts as damage only in a document that is not UTF-8.

**Test.** `WebhookSettingsTest.aFillTakesNoTextThatWasNotUtf8`.
